import collections as c, subprocess, sys, re
rows = [(w, *map(int, r)) for w, *r in map(str.split, open("/tmp/stalls"))]
for w in {r[0] for r in rows}:
    x = [r for r in rows if r[0] == w]
    print(w, len(x), "items", sum(r[1] for r in x), "wall", sum(r[4] - r[3] for r in x) // 1000, "cpu", sum(r[5] for r in x) // 1000, "max", max(r[4] - r[3] for r in x))
by = c.defaultdict(list)
for r in rows:
    if r[0] == "turn": by[r[2]].append(r)
syms = c.Counter()
for line in subprocess.run("perf script -i /tmp/perf.data -F tid,time,ip,sym", shell=True, capture_output=True, text=True).stdout.splitlines():
    p = line.split(None, 3)
    if len(p) == 4 and any(r[3] <= float(p[1][:-1]) * 1e6 <= r[4] for r in by.get(int(p[0]), [])): syms[p[3][-40:]] += 1
print(syms.most_common(10))
