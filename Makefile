PYTHON ?= python3
BIN := .venv/bin
PIP_INSTALL := $(BIN)/python -m pip install --quiet --no-compile --disable-pip-version-check
NATIVE_SOURCES := $(wildcard src/gradcode/_native/*.c src/gradcode/_native/*.h)
# The release that the tests are run with.
TORCH ?= torch==2.13.0

.PHONY: demo test test-long simulate lint compare-peers install

demo: install
	rm -rf runs/demo
	$(BIN)/gradcode train --output-dir runs/demo

test: lint
	$(BIN)/pytest --numprocesses=auto --maxprocesses=8 --dist=loadfile

test-long: .venv/.examples-installed
	$(BIN)/pytest -m long

simulate: install
	PYTHONPATH=tests $(BIN)/python -m simulation 0 3000

lint: .venv/.dev-installed
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy
	$(BIN)/lint-imports --no-logo

compare-peers: .venv/.peers-installed
	$(BIN)/python benchmarks/compare_peers.py

install: .venv/.installed

$(BIN)/python:
	$(PYTHON) -m venv .venv

.venv/.installed: pyproject.toml setup.py $(NATIVE_SOURCES) | $(BIN)/python
	$(PIP_INSTALL) --editable .
	touch $@

.venv/.dev-installed: .venv/.installed
	$(PIP_INSTALL) --editable '.[dev]' '$(TORCH)'
	touch $@

.venv/.peers-installed .venv/.examples-installed: .venv/.%-installed: .venv/.dev-installed
	$(PIP_INSTALL) --editable '.[$*]' '$(TORCH)'
	touch $@
