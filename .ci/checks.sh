# The steps that .ci/run and .ci/quick share.

# The crates whose tests read no clock and open no socket, so that a busy machine cannot fail them.
export LOGIC_CRATES='claimant|erasure|fees|inbox|messages|protocol|relay|rules|safety|saving|sigcheck|time'
# What Cargo builds and tests. All calls of a run name the same, since another choice of features would build anew.
scope=(--workspace)

lints() {
  local python=scripts/audit-python workspace
  cargo fmt --all --check
  for workspace in fuzz peers peers/simplex; do cargo fmt --manifest-path testing/$workspace/Cargo.toml --check; done
  $python -m ruff check --quiet --config testing/cases/ruff.toml --no-cache testing/peers/run scripts/test-deploy testing/benchmark
  $python -m ruff format --check --quiet --config testing/cases/ruff.toml --no-cache testing/benchmark
  $python -m mypy --config-file testing/audit/pyproject.toml testing/peers/run
  $python -m mypy --config-file testing/audit/pyproject.toml scripts/test-deploy
  $python -m mypy --config-file testing/audit/pyproject.toml -p testing.benchmark
  $python -m pytest --quiet -p no:cacheprovider testing/benchmark
  patch --dry-run --quiet --batch --forward --strip=1 < testing/next-release.patch
  scripts/lint-cases
}

# Cargo locks a target folder, so this has its own. Nothing in it runs, so its C code needs no optimising.
clippy_on() {
  nice -n 19 cargo clippy --quiet --target-dir target/clippy --config 'profile.dev.package."*".opt-level=0' "$@" -- -D warnings
}
clippy() { clippy_on --workspace --all-targets --locked; }

build_tests() { cargo test --quiet "${scope[@]}" --locked --no-run "$@"; }

# lane NAME [CARGO_ARGUMENT]...: runs the test programs that .ci/lane puts in that lane.
lane() {
  local runner="target.'cfg(all())'.runner = ['.ci/lane', '$1']"
  cargo test --quiet "${scope[@]}" --locked --no-fail-fast --config "$runner" "${@:2}"
}
logic() { lane logic --tests; }
