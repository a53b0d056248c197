"""What a reviewer reads: the changes from one bundle to another, safe for a terminal."""

import difflib
import importlib.util
from collections.abc import Iterator

from blockfed.bundles.bundle import Bundle
from blockfed.model.text import escape_text

# The comparison takes up to cubic time. A longer file is shown whole, in both versions.
MAX_COMPARED_LINE_COUNT = 3000


def list_changed_files(old: Bundle | None, new: Bundle) -> dict[str, str]:
    """Return "added", "changed" or "removed" by path."""
    old_contents = old.contents if old else {}
    return {
        path: "changed" if path in old_contents else "added"
        for path, content in new.contents.items()
        if old_contents.get(path) != content
    } | {path: "removed" for path in old_contents if path not in new.contents}


def format_difference(old: Bundle | None, new: Bundle) -> str:
    """Return a unified diff. Without `old`, every line is new."""
    lines = [*_compare_lines("(manifest)", _describe_manifest(old), _describe_manifest(new))]
    for path, change in list_changed_files(old, new).items():
        old_lines, new_lines = _split_lines(old, path), _split_lines(new, path)
        if new_lines is None:
            lines.append(f"Binary file {path} is {change}. It is NOT SHOWN, and can contain code.")
        else:
            changes = list(_compare_lines(path, old_lines or [], new_lines))
            lines += changes or [f"File {path} is {change}; it is empty, or has the same text."]
    return "\n".join(lines)


def _describe_manifest(bundle: Bundle | None) -> list[str]:
    if bundle is None:
        return []
    requirements = (f"requires: {escape_text(text)}" for text in bundle.manifest.requirements)
    return [f"entry point: {bundle.manifest.entry}", *requirements]


def _split_lines(bundle: Bundle | None, path: str) -> list[str] | None:
    """Read as Python does: a carriage return or a declared encoding can hide a statement."""
    content = bundle.contents.get(path, b"") if bundle else b""
    try:
        text = importlib.util.decode_source(content)
    except (LookupError, SyntaxError, ValueError):
        return None
    lines = text.removesuffix("\n").split("\n") if text else []
    return ["\t".join(map(escape_text, line.split("\t"))) for line in lines]


def _compare_lines(path: str, old_lines: list[str], new_lines: list[str]) -> Iterator[str]:
    if max(len(old_lines), len(new_lines)) <= MAX_COMPARED_LINE_COUNT:
        yield from difflib.unified_diff(old_lines, new_lines, f"a/{path}", f"b/{path}", lineterm="")
    else:
        yield from (f"--- a/{path}", f"+++ b/{path}")
        yield f"@@ -1,{len(old_lines)} +1,{len(new_lines)} @@"
        yield from (f"-{line}" for line in old_lines)
        yield from (f"+{line}" for line in new_lines)
