"""The Sphinx configuration for `make docs`.

The source directory is the repository's root, so a relative link works both there and on the site.
"""

import re
import shutil
import tomllib
from pathlib import Path

project = "blockfed"
pyproject_path = Path(__file__).parents[1] / "pyproject.toml"
release = tomllib.loads(pyproject_path.read_text())["project"]["version"]
extensions = ["myst_parser", "sphinx.ext.autodoc", "sphinx.ext.viewcode"]
root_doc = "README"
include_patterns = ["*.md", "docs/*.md", "journal/*.md", "journal/bugs/*.md"]
exclude_patterns = [".*", "build"]
myst_heading_anchors = 4
default_role = "literal"  # docstrings put code in single backticks
smartquotes = False  # it would convert the hyphens of an option to a dash
autodoc_default_options = {"members": True, "undoc-members": True, "member-order": "bysource"}
autodoc_default_options["exclude-members"] = "model_config"
autodoc_inherit_docstrings = False
autoclass_content = "both"
python_use_unqualified_type_names = True
maximum_signature_line_length = 100
toc_object_entries_show_parents = "hide"
html_theme = "furo"
html_show_copyright = False

JOURNAL_INDEX = "journal/README"


def format_toctree(lines):
    return "\n```{toctree}\n" + "\n".join(lines) + "\n```\n"


def build_navigation(readme):
    """Return a toctree for each audience in the README's table of pages."""
    section = readme.partition("\n## Documentation\n")[2]
    _, *parts = re.split(r"^\| (\w[\w ]*) \| (?=\[)", section, flags=re.MULTILINE)
    return "".join(
        format_toctree([":hidden:", f":caption: {audience}", *re.findall(r"\((\S+)\.md\)", rows)])
        for audience, rows in zip(parts[::2], parts[1::2], strict=True)
    )


def extend_source(app, document_name, source):
    """Add the directives that a plain Markdown viewer would show as text."""
    if document_name == root_doc:
        source[0] += build_navigation(source[0])
    elif document_name == JOURNAL_INDEX:
        # A toctree would put every entry in every page's sidebar, which takes quadratic time.
        names = sorted(name for name in app.env.found_docs if name.startswith("journal/"))
        source[0] += "".join(f"\n- {{doc}}`/{name}`" for name in names if name != JOURNAL_INDEX)
    elif document_name.startswith("journal/"):  # a search must not find superseded designs
        source[0] = "---\nno-search: true\norphan: true\n---\n" + source[0]


def write_index_page(app, exception):
    if exception is None:
        shutil.copy(app.outdir / f"{root_doc}.html", app.outdir / "index.html")


def setup(app):
    app.connect("source-read", extend_source)
    app.connect("build-finished", write_index_page)
