PYTHON ?= python3
BIN := .venv/bin

.PHONY: demo docs test lint

demo: .venv/installed
	$(BIN)/blockfed demo

docs: .venv/installed
	$(BIN)/sphinx-build --fail-on-warning --fresh-env --conf-dir docs . build/docs

test: lint
	$(BIN)/pytest --numprocesses $$(( ($$(getconf _NPROCESSORS_ONLN) + 2) / 3 ))

lint: .venv/installed
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy
	$(BIN)/lint-imports

.venv/installed: pyproject.toml
	$(PYTHON) -m venv .venv
	$(BIN)/pip install --quiet torch==2.13.0 --editable '.[dev]'
	touch $@
