# The tutorial and the documentation site

The manual had 30 reference pages, no first path for a newcomer, and no check of its links. A review found eleven contradictions.

## The tutorial

| Option | Decision |
|---|---|
| Scripts in `examples/` that the page quotes | Rejected: a wheel has no examples, and a quotation can diverge. |
| The test extracts the files and commands from the page | Chosen. It omits only the installation, and adds free ports to `blockfed init`. |
| ResNet-18 from timm | Rejected: it needs torchvision, which nothing else does. |
| Two layers each of DINOv2-small and MiniLM | Chosen. Both are 384 wide, so one classifier serves them. |

Four rounds raised the test accuracies from 0.07 and 0.12 to 0.97 and 1.00. The test requires 0.85, because the grouping of
float32 sums varies between runs. The first draft ran `site check`, which fails until a worker has registered and has
its own timeouts; every command on the page now waits for what it needs.

## The site

Sphinx with MyST was the only tool tried. With the repository's root as its source directory, the existing relative
links to the journal and to source files resolve unchanged, and a missing file or anchor is a warning. The navigation comes from
the README's table, so no second list of pages exists. The journal is excluded from the search, because it describes superseded designs.

## The size of a hospital's installation

Without PyTorch, the environment of release 0.3.0 measured 150 MB in 26 packages.

## The manual's length

`wc -w docs/*.md` fell from 41,500 to under 35,000. It also counts code blocks and the separators of tables.
Little was repeated between pages, so most of the gain came from moving text, usually leaving a sentence and a link:

| What | Where it stands now |
|---|---|
| Byte formats, internal timeouts and thresholds, secondary endpoints, etcd's keys | The docstring of the implementing module |
| The rules for changing the protocol, tested combinations, the checks of the deployment files | CONTRIBUTING.md |
| Runs of earlier releases, and the full tables and methods behind some current figures | The journal file of their subject |

The list of known issues no longer names each test. Dropping the list of Prometheus metrics saved only 46 words, so it stayed.
