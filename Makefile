PYTHON ?= python3
VENV ?= .venv
BIN = $(VENV)/bin
INSTALL = $(BIN)/pip install --quiet --disable-pip-version-check
DEMO = runs/demo

MINIMUM = $(VENV)-minimum
PYTEST = $(BIN)/pytest --quiet --dist worksteal
LOAD_KERNELS = -c 'from soapstone.kernels.jit.loading import load_kernels; load_kernels()'

# The number of test processes that gives each $(1) CPUs of its own (tests/conftest.py).
count_processes = $(shell count=$$(( $$(nproc) / $(1) )); echo $$(( count > 2 ? count : 2 )))

.PHONY: demo docs lint system-packages kernels
.PHONY: test test-deterministic test-process test-exclusive test-minimum-versions

# pip would compile every module on one core, which takes half of the installation.
$(VENV)/runtime.stamp: pyproject.toml
	test -x $(BIN)/pip || $(PYTHON) -m venv $(VENV)
	$(INSTALL) --no-compile --editable .
	$(BIN)/python -m compileall -q -j 0 -x '/tests/|/transformers/models/(?!auto)' src $(VENV)/lib
	touch $@

# The pinned PyTorch comes first, so that no other package selects a version of its own.
$(VENV)/test.stamp: $(VENV)/runtime.stamp
	$(INSTALL) torch==2.13.0
	$(INSTALL) --editable '.[test]'
	touch $@

demo: $(VENV)/runtime.stamp
	rm -rf $(DEMO)
	$(BIN)/python examples/demo/run.py $(DEMO)

docs: $(VENV)/runtime.stamp
	$(BIN)/python -m tools.reference

lint: $(VENV)/test.stamp
	$(BIN)/ruff format --check .
	$(BIN)/ruff check .
	$(BIN)/mypy
	$(BIN)/lint-imports

system-packages:
	@{ command -v etcd && command -v etcdctl && command -v chromium && command -v systemd-analyze \
		&& command -v certutil && command -v sbatch && test -x /usr/sbin/slurmd; } >/dev/null || { \
		sudo=$$(test "$$(id -u)" = 0 || echo sudo); \
		$$sudo apt-get update -qq && \
		$$sudo env DEBIAN_FRONTEND=noninteractive apt-get install -qq \
			etcd-server etcd-client chromium systemd libnss3-tools slurm-wlm; }

kernels: $(VENV)/test.stamp
	$(BIN)/python -m compileall -q src
	$(BIN)/python $(LOAD_KERNELS)

test: lint test-deterministic test-process test-exclusive test-minimum-versions

test-deterministic: kernels
	$(PYTEST) --numprocesses $(call count_processes,2) -m 'not process and not exclusive'

test-process: kernels system-packages
	$(PYTEST) --numprocesses $(call count_processes,4) -m 'process and not exclusive'

test-exclusive: kernels system-packages
	$(PYTEST) --numprocesses 0 -m exclusive

$(MINIMUM)/runtime.stamp: pyproject.toml
	$(PYTHON) -m venv --clear $(MINIMUM)
	$(PYTHON) tests/support/minimum_versions.py > $(MINIMUM)/constraints.txt
	$(MINIMUM)/bin/pip install --quiet --disable-pip-version-check --no-compile \
		--constraint $(MINIMUM)/constraints.txt --editable . pytest pytest-timeout tomlkit
	touch $@

test-minimum-versions: $(MINIMUM)/runtime.stamp
	$(MINIMUM)/bin/pytest --quiet tests/end_to_end/test_dependencies.py
