PYTHON ?= python3
BIN := .venv/bin
PYTEST_OPTIONS := --numprocesses auto --maxprocesses 16 --dist worksteal
# Together these use every dependency. The protocol's own tests would only double the time.
LOWEST_TESTS ?= tests/readings tests/report tests/compatibility tests/end_to_end/test_demo.py \
	tests/admin/test_placement.py tests/node/test_api.py tests/node/test_field_transport.py \
	tests/operations/test_clients.py tests/operations/test_help.py tests/weather

.PHONY: install compile demo lint test test-lowest

install: .venv/.installed .venv/pandas

.venv/.installed: pyproject.toml
	$(PYTHON) -m venv .venv
	$(BIN)/pip install --quiet --editable ".[dev]"
	$(BIN)/python -m compileall -q src
	touch $@

# For the test of docs/getting-started/forecasters-guide.md. On the import path, PyArrow would load it into every
# command that reads a table, which costs 30 MB.
.venv/pandas: | .venv/.installed
	$(BIN)/pip install --quiet --no-deps --target $@ pandas

# Used by every command with MESHFL_COMPILED=build/compiled.
compile: install
	$(BIN)/python -m meshfl.compiled build/compiled

demo: install
	$(BIN)/meshfl demo

lint: install
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy
	$(BIN)/lint-imports

test: lint
	OPENBLAS_NUM_THREADS=1 $(BIN)/pytest $(PYTEST_OPTIONS)

# Pins each dependency to its lower bound.
.venv-lowest/.installed: pyproject.toml
	$(PYTHON) -m venv .venv-lowest
	sed -n 's/^ *"\(.*\)>=\(.*\)",$$/\1==\2/p' pyproject.toml > .venv-lowest/pins.txt
	.venv-lowest/bin/pip install --quiet --requirement .venv-lowest/pins.txt --editable ".[dev]"
	touch $@

test-lowest: .venv-lowest/.installed
	OPENBLAS_NUM_THREADS=1 .venv-lowest/bin/pytest $(PYTEST_OPTIONS) $(LOWEST_TESTS)
