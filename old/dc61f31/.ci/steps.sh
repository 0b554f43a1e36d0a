# Runs shell functions side by side, and prints each one's output in one piece.

# On fewer cores the steps run one after another, since those that use real time would starve each other.
: "${CI_LEAST_CORES:=16}"
declare -A running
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
  local step status=0
  for step; do
    [[ -v running[$step] ]] || continue
    wait "${running[$step]}" || status=$?
    unset "running[$step]"
    cat "$logs/$step"
    ((status == 0)) || { echo "== $step failed" >&2; exit $status; }
  done
}

stop_steps() {
  local group
  for group in "${running[@]}"; do kill -- "-$group" 2> /dev/null || true; done
  echo "== $SECONDS s in all"
}
trap stop_steps EXIT
