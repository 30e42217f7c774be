# Each target installs what it needs on Debian 12. See docs/development.md.

.PHONY: build build-all demo package test lint format test-unit test-threads test-processes \
        build-packages test-packages clean
.NOTPARALLEL:

JOBS ?= $(shell nproc)
CTEST = ctest --output-on-failure --no-tests=error --timeout 600 --parallel $(JOBS)

# $(call build_preset,PRESET,TARGETS)
build_preset = cmake --preset $(1) --log-level=WARNING && \
               cmake --build build/$(1) --parallel $(JOBS) --target $(2)

build: build-packages
	$(call build_preset,release,src/cli/all src/sdk/all tools/loadtest/all)

build-all: test-packages
	$(call build_preset,release,all)

demo: build
	scripts/demo

package: build
	cpack --config build/release/CPackConfig.cmake -B build/packages

test: lint test-unit test-threads test-processes

lint: test-packages node_modules/.package-lock.json
	cmake --preset release --log-level=WARNING
	scripts/lint.sh $(JOBS)

format: test-packages node_modules/.package-lock.json
	scripts/lint.sh --format

test-unit: test-packages
	$(call build_preset,asan,unit_tests)
	$(CTEST) --test-dir build/asan --label-regex unit

test-threads: test-packages
	$(call build_preset,tsan,base_test net_test speakers_test server_test cluster_test)
	TSAN_OPTIONS=halt_on_error=1 $(CTEST) --test-dir build/tsan \
	    --tests-regex '^(Mailbox|ThreadPool|EventLoop|HttpServer|Https|ThreadedShard|ThreadedCores|ThreadedMixer)Test'

test-processes: build-all node_modules/.package-lock.json
	$(CTEST) --test-dir build/release --label-exclude unit

build-packages:
	@scripts/install_packages.sh scripts/packages.txt

test-packages:
	@scripts/install_packages.sh scripts/packages.txt scripts/test_packages.txt

node_modules/.package-lock.json: package-lock.json
	npm ci --no-audit --no-fund

clean:
	rm -rf build node_modules
