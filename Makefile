PYTHON ?= python3
VENV ?= .venv
BIN = $(VENV)/bin
INSTALL = $(BIN)/pip install --quiet --disable-pip-version-check
DEMO = runs/demo

# A test process may run a whole cluster, so each gets at least four cores where there are many.
TEST_PROCESSES ?= $(shell count=$$(( $$(nproc) / 4 )); echo $$(( count > 2 ? count : 2 )))

.PHONY: demo test lint system-packages

$(VENV)/runtime.stamp: pyproject.toml
	test -x $(BIN)/pip || $(PYTHON) -m venv $(VENV)
	$(INSTALL) --editable .
	$(BIN)/python -m compileall -q src
	touch $@

# The pinned PyTorch comes first, so that no other package selects a version of its own.
$(VENV)/test.stamp: $(VENV)/runtime.stamp
	$(INSTALL) torch==2.13.0
	$(INSTALL) --editable '.[test]'
	touch $@

demo: $(VENV)/runtime.stamp
	rm -rf $(DEMO)
	mkdir -p $(DEMO)
	cp examples/demo/job.toml examples/demo/config.json $(DEMO)
	$(BIN)/python examples/demo/write_text.py $(DEMO)/text.jsonl
	$(BIN)/soapstone tokenize $(DEMO)/text.jsonl --tokenizer bytes --output $(DEMO)/tokens.bin
	$(BIN)/soapstone train $(DEMO)/job.toml --output $(DEMO)/output --nodes 4
	@cat $(DEMO)/output/summary.json

lint: $(VENV)/test.stamp
	$(BIN)/ruff format --check .
	$(BIN)/ruff check .
	$(BIN)/mypy
	$(BIN)/lint-imports

system-packages:
	@{ command -v etcd && command -v etcdctl && command -v chromium && command -v systemd-analyze; } \
		>/dev/null || { \
		sudo=$$(test "$$(id -u)" = 0 || echo sudo); \
		$$sudo apt-get update -qq && \
		$$sudo env DEBIAN_FRONTEND=noninteractive apt-get install -qq \
			etcd-server etcd-client chromium systemd; }

test: lint system-packages
	$(BIN)/python -m compileall -q src
	$(BIN)/python -c 'from soapstone.kernels.jit.loading import load_kernels; load_kernels()'
	$(BIN)/pytest --quiet --numprocesses $(TEST_PROCESSES) --dist worksteal
