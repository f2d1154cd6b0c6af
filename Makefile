PYTHON ?= python3
BIN := .venv/bin
PIP_INSTALL := $(BIN)/python -m pip install --quiet --no-compile --disable-pip-version-check
PARALLEL_PYTEST = $(BIN)/pytest --dist=loadscope --save-durations=.venv/$@-durations.json
NATIVE_SOURCES := $(wildcard src/gradcode/_native/*.c src/gradcode/_native/*.h)
# The release that the tests are run with.
TORCH ?= torch==2.13.0
MINIMUM_VENV := build/minimum-venv
# Together these use every dependency, with the installation of etcd below.
MINIMUM_TESTS := tests/data tests/deploy tests/transport tests/cli/test_deployment.py \
	tests/monitoring/test_server.py tests/monitoring/test_report.py tests/numerics/test_training.py
SANITIZED := build/sanitized
SANITIZERS := -fsanitize=address,undefined -fno-sanitize-recover=all

.PHONY: demo test test-long test-realtime test-compute test-minimum update-durations
.PHONY: install-all simulate search-forgery search-slowdown check-promises fuzz lint compare-peers install

demo: install
	rm -rf runs/demo
	$(BIN)/gradcode train --output-dir runs/demo

test: lint
	$(PARALLEL_PYTEST) --numprocesses=$$(nproc) --maxprocesses=16

test-long: test-realtime test-compute

# These run clusters with real timeouts, so each test has four cores of its own.
test-realtime: .venv/.examples-installed .venv/.peers-installed
	$(PARALLEL_PYTEST) -m 'long and not compute' --numprocesses=$$(( ($$(nproc) + 3) / 4 )) \
		--cores-per-worker=4

test-compute: .venv/.examples-installed .venv/.peers-installed
	$(PARALLEL_PYTEST) -m 'long and compute' --numprocesses=$$(nproc) --maxprocesses=8

# Updates the order of the tests from the last run of the three targets above.
update-durations:
	$(BIN)/python -c 'import json, sys; print(json.dumps({key: value for path in sys.argv[1:] \
		for key, value in json.load(open(path)).items()}, indent=0, sort_keys=True))' \
		.venv/*-durations.json > tests/plugins/durations.json

# Installs the lowest release that pyproject.toml allows of each dependency, except PyTorch.
test-minimum:
	$(PYTHON) -m venv --clear $(MINIMUM_VENV)
	sed -n 's/.*"\([a-z0-9_-]\+\)>=\([0-9.]*\)".*/\1==\2/p' pyproject.toml \
		| grep -v -e ^torch -e ^setuptools > $(MINIMUM_VENV)/constraints.txt
	$(MINIMUM_VENV)/bin/pip install --quiet --constraint $(MINIMUM_VENV)/constraints.txt \
		'.[s3]' hypothesis pytest pytest-timeout pytest-xdist
	$(MINIMUM_VENV)/bin/pytest --numprocesses=$$(nproc) --maxprocesses=8 --dist=loadfile $(MINIMUM_TESTS)
	$(MINIMUM_VENV)/bin/pytest -m long tests/storage/test_etcd.py

# In both searches, seeds from 4000000 have waves of joins and leaves.
simulate: install
	PYTHONPATH=tests $(BIN)/python -m simulation 0 3000
	PYTHONPATH=tests $(BIN)/python -m simulation 4000000 300

# Seeds from 2000000 regroup, from 5000000 limit memory, and from 6000000 replan after a lie.
search-forgery: install
	PYTHONPATH=tests $(BIN)/python -m simulation.adversary 0 20000
	PYTHONPATH=tests $(BIN)/python -m simulation.adversary 2000000 1000
	PYTHONPATH=tests $(BIN)/python -m simulation.adversary 4000000 300
	PYTHONPATH=tests $(BIN)/python -m simulation.adversary 5000000 25
	PYTHONPATH=tests $(BIN)/python -m simulation.adversary 6000000 25

check-promises: install
	PYTHONPATH=tests $(BIN)/python -m promises

search-slowdown: install
	PYTHONPATH=tests $(BIN)/python -m simulation.adversary.search

# Builds a copy with sanitizers; without optimization and inlining that takes seconds. The
# transport's tests then cover the TLS code's threads, certificates and cleanup.
fuzz: SANITIZED_PYTHON = LD_PRELOAD="$$($(CC) -print-file-name=libasan.so)" PYTHONMALLOC=malloc \
	ASAN_OPTIONS=detect_leaks=0 PYTHONPATH=$(SANITIZED)/packages:tests $(BIN)/python
fuzz: .venv/.dev-installed
	rm -rf $(SANITIZED) && mkdir -p $(SANITIZED)/source
	tar -c --exclude='*.so' pyproject.toml setup.py README.md src/gradcode | tar -xC $(SANITIZED)/source
	GRADCODE_CFLAGS='$(SANITIZERS) -O0 -g1 -Dalways_inline=unused' LDFLAGS='$(SANITIZERS)' \
		$(PIP_INSTALL) --no-deps --target $(SANITIZED)/packages $(SANITIZED)/source
	$(SANITIZED_PYTHON) -m fuzzing 0 500
	$(SANITIZED_PYTHON) -m pytest --quiet --capture=sys tests/transport/test_connection.py

lint: .venv/.dev-installed
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy
	$(BIN)/lint-imports --no-logo

compare-peers: .venv/.peers-installed
	$(BIN)/python benchmarks/compare_peers.py

install: .venv/.installed

# One call of pip, which compiles the kernels once.
install-all: | $(BIN)/python
	$(PIP_INSTALL) --editable '.[dev,examples,peers]' '$(TORCH)'
	touch .venv/.installed .venv/.dev-installed .venv/.examples-installed .venv/.peers-installed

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
