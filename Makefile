PYTHON ?= python3
BIN := .venv/bin

.PHONY: demo docs test pytest lint

demo: .venv/installed
	$(BIN)/blockfed demo

docs: .venv/installed
	$(BIN)/sphinx-build --fail-on-warning --fresh-env --conf-dir docs . build/docs

test: .venv/installed
	$(MAKE) --no-print-directory --jobs 2 lint pytest

# Half as many processes as cores, because a test with a cluster starts several more.
pytest: .venv/installed
	$(BIN)/pytest --dist worksteal --numprocesses $$(( ($$(getconf _NPROCESSORS_ONLN) + 1) / 2 ))

lint: .venv/installed
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy
	$(BIN)/lint-imports

.venv/installed: pyproject.toml
	$(PYTHON) -m venv .venv
	$(BIN)/pip install --quiet torch==2.13.0 --editable '.[dev]'
	touch $@
