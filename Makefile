# `make test` installs what the tests need and runs them all. `make quick` skips those that start real clusters.

export PATH := $(CURDIR)/.venv/bin:$(PATH):$(HOME)/.cargo/bin:/usr/sbin:/sbin

# A newer clippy or rustfmt finds other faults, so the tests use one version of Rust, whichever is the default.
RUST := $(shell cat .ci/rust-version)
ifneq ($(word 2,$(shell PATH="$(PATH)" rustc --version 2>/dev/null)),$(RUST))
export RUSTUP_TOOLCHAIN := $(RUST)
endif

.PHONY: test quick changed formats settings fuzz lint tools peers compare oracle regress dbt-suite tpch tpcds loops

# For example: make test SUITES="unit edges". tools/suites/suites.py lists them.
test: tools
	.venv/bin/python tools/suites/run.py $(SUITES)

quick:
	cargo fmt --all --check
	cargo test --workspace --locked --lib --bins

# The bug cases of the areas that the working tree has touched. For example: make changed BASE=HEAD~3
changed: tools
	cargo build --locked --bin silt
	.venv/bin/python tests/bugs/run.py target/debug/silt --changed $(BASE)

lint: tools
	.ci/lint-python
	cargo fmt --all --check
	cargo clippy --workspace --all-targets --locked --target-dir target/clippy -- -D warnings

tools:
	.ci/install-tools

# What `make compare` needs and the tests do not. Pinot wants Java 25 in JAVA_HOME.
COPY_JARS := mvn --quiet --batch-mode org.apache.maven.plugins:maven-dependency-plugin:3.8.1:copy-dependencies -DincludeScope=runtime
peers: tools
	.venv/bin/pip install --quiet --disable-pip-version-check chdb==4.6.0 matplotlib==3.11.2
	$(COPY_JARS) --file tools/peers/java/pom.xml -DoutputDirectory=$(CURDIR)/target/peers/pinot
	$(COPY_JARS) --file tests/tools/kafka/pom.xml -DoutputDirectory=$(CURDIR)/target/peers/kafka

# The benchmark against Silt and its peers, drawn. For example: make compare OPTIONS="--size full"
compare: peers
	cargo build --workspace --locked --release
	.venv/bin/python tools/peers/compare.py $(OPTIONS)

# Records the stored and sent formats, after a version has been raised or a type renamed. See docs/formats.md.
formats:
	SILT_RECORD_FORMATS=1 cargo test --workspace --lib --bins --no-fail-fast formats::

# Writes docs/settings.md from the declarations of the settings.
settings:
	SILT_RECORD_SETTINGS=1 cargo test --workspace --lib settings::reference

# Every decoder of outside bytes, under libFuzzer, for a minute. It needs a C++ compiler.
fuzz:
	tools/fuzz/run 60

# Random queries, with PostgreSQL 15 as the judge. For example: make oracle OPTIONS="--seeds 100 200 --scale 6"
oracle: tools
	cargo build --workspace --locked
	tests/differential/run target/debug/silt $(OPTIONS)

# PostgreSQL 15's own regression queries, on Silt and on PostgreSQL. For example: make regress REGRESS=postgres/src/test/regress
regress: tools
	@test -d "$(REGRESS)/sql" || { echo "Set REGRESS to src/test/regress of PostgreSQL 15's source." >&2; exit 1; }
	cargo build --workspace --locked
	.venv/bin/python tests/differential/regress.py target/debug/silt $(REGRESS) $(OPTIONS)

# All of dbt's suite for adapters, on Silt and on PostgreSQL. `make test` has only its basic tests.
dbt-suite: tools
	cargo build --workspace --locked
	.venv/bin/python tests/dbt/run.py target/debug/silt whole-suite

# The CPU of each hot loop for a row, beside its floor. For example: make loops LOOPS="apply index" SEED=7 PROFILE=dev
loops:
	cargo bench --locked --profile $(or $(PROFILE),release) -p silt-loops --bench loops -- $(LOOPS)

# TPC-H against stock DataFusion. It needs 25 GB of memory and of disk. For example: make tpch OPTIONS="--scale 1"
tpch:
	cargo build --workspace --locked --profile bench --bin silt --bench tpch
	dir=$$(mktemp -d) && trap 'target/release/silt down --now --dir $$dir/silt; rm -rf $$dir' EXIT && \
	target/release/silt up --dir $$dir/silt --port 18000 && \
	cargo bench --workspace --locked --bench tpch -- \
		--url postgres://silt@127.0.0.1:18000/silt --parquet $$dir/parquet $(OPTIONS)

# TPC-DS's 99 queries under each value of `silt.distribute`, with DuckDB as the judge. For example: make tpcds OPTIONS="--quick"
tpcds: tools
	.venv/bin/pip install --quiet --disable-pip-version-check duckdb-extension-tpcds==2.0.0
	cargo build --workspace --locked --bin silt
	.venv/bin/python tests/differential/tpcds.py target/debug/silt $(OPTIONS)
