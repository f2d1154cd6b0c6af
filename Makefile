PYTHON ?= python3
BIN := .venv/bin
NATIVE_SOURCES := $(wildcard src/gradcode/_native/*.c src/gradcode/_native/*.h)
DEMO_DIRECTORY ?= runs/demo
# The CPU build of this release is a twentieth of the size of the default one.
TORCH ?= torch==2.13.0

.PHONY: demo test test-long lint compare-peers install

demo: install
	rm -rf $(DEMO_DIRECTORY)
	$(BIN)/gradcode train --output-dir $(DEMO_DIRECTORY)

test: lint
	$(BIN)/pytest --numprocesses=auto --maxprocesses=8 --dist=loadfile

test-long: .venv/.dev-installed
	$(BIN)/pytest -m long

lint: .venv/.dev-installed
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy

compare-peers: .venv/.peers-installed
	$(BIN)/python benchmarks/compare_peers.py

install: .venv/.installed

$(BIN)/python:
	$(PYTHON) -m venv .venv

.venv/.installed: pyproject.toml setup.py $(NATIVE_SOURCES) | $(BIN)/python
	$(BIN)/python -m pip install --quiet --disable-pip-version-check --editable .
	touch $@

.venv/.dev-installed: .venv/.installed
	$(BIN)/python -m pip install --quiet --disable-pip-version-check --editable '.[dev]' '$(TORCH)'
	touch $@

.venv/.peers-installed: .venv/.dev-installed
	$(BIN)/python -m pip install --quiet --disable-pip-version-check --editable '.[peers]'
	touch $@
