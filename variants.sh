#!/bin/bash
# Each call does the next line of variants.txt.
n=$(( $(cat ../count 2>/dev/null || echo 0) + 1 )); echo $n > ../count
cd ../candidate; L=target/release/tidewater-lab
show() { tail -1 $1/summary.txt | tr ' ' '\n' | grep -E '^(viol|offered|saved|p50|p99|floor|cpu)' | xargs; }
run() { s=$1; v=$2; shift 2; rm -rf /tmp/o; env $v $L run scenarios/$s.toml --set duration=8 --set genesis.block_ms=500 --seed ${SEED:-41} --out /tmp/o "$@" >/dev/null 2>/tmp/err || tail -2 /tmp/err; echo "$s $v $*: $(show /tmp/o)"; }
more() { grep -E '^(typical|slowest|at fault|stage|gateway|lab|worst)' /tmp/o/summary.txt | tr -s ' ' | cut -c1-130; }
sim() { s=$1; v=$2; shift 2; o=$(mktemp -d); env $v $L simulate scenarios/$s.toml --set duration=4 --set genesis.block_ms=2000 --out $o "$@" >/dev/null 2>&1; echo "sim $s $v: $(show $o)"; }
prof() { rm -f /tmp/err; (for i in $(seq 400); do grep -qE "sent [1-9]" /tmp/err 2>/dev/null && break; sleep 0.2; done; sleep 3; python3 waits.py > /tmp/waits & perf record -q -a -k mono -F 499 $1 -o /tmp/perf.data sleep 4 >/dev/null 2>&1) & }
top() { perf report -i /tmp/perf.data --stdio --sort $1 "${@:3}" 2>/dev/null | grep -v '^#' | grep . | sed -E 's/tidewater_//g; s/\[[.]\]//; s/([a-z_0-9]+::)+([a-zA-Z_0-9]+::[a-z_0-9]+)/\2/g; s/\[k\] //; s/%//' | tr -s ' ' | cut -c2-44 | head -$2; }
eval "$(sed -n ${n}p variants.txt)" 2>&1
