# Runs shell functions side by side, and prints each one's output in one piece.

# On fewer cores the steps run one after another, since those that use real time would starve each other.
: "${CI_LEAST_CORES:=16}"
declare -A running
failed=()
logs=target/ci-logs
mkdir -p $logs

start() {
  local step
  for step; do
    # Each step gets a process group, so that all of it can be stopped.
    set -m
    (
      SECONDS=0
      "$step"
      echo "== $step took $SECONDS s"
    ) > "$logs/$step" 2>&1 < /dev/null &
    running[$step]=$!
    set +m
    (($(nproc) >= CI_LEAST_CORES)) || finish "$step"
  done
}

finish() {
  local step
  for step; do
    [[ -v running[$step] ]] || continue
    wait "${running[$step]}" || { failed+=("$step"); echo "== $step failed" >> "$logs/$step"; }
    unset "running[$step]"
    cat "$logs/$step"
  done
}

# Ends the run if one of these steps has failed, or with no arguments any. Other failures wait, so that one run shows all.
stop_if_failed() {
  local step
  for step in "${failed[@]}"; do
    [[ $# != 0 && " $* " != *" $step "* ]] || { echo "== these failed: ${failed[*]}" >&2; exit 1; }
  done
}

stop_steps() {
  local group
  for group in "${running[@]}"; do kill -- "-$group" 2> /dev/null || true; done
  echo "== $SECONDS s in all"
}
trap stop_steps EXIT
