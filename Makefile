# `make test` installs what the tests need and runs them all. `make quick` skips those that start real clusters.
#
# Every command names the whole workspace: with `-p`, cargo picks other features, and builds DataFusion again.

export PATH := $(CURDIR)/.venv/bin:$(PATH):$(HOME)/.cargo/bin

.PHONY: test quick lint tools

test: tools lint
	cargo test --workspace --locked --no-fail-fast

quick:
	cargo fmt --all --check
	cargo test --workspace --locked --lib --bins

lint:
	cargo fmt --all --check
	cargo clippy --workspace --all-targets --locked -- -D warnings

tools:
	.ci/install-tools
