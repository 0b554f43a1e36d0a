import collections as c, glob, time
def read():
    d = {}
    for t in glob.glob("/proc/[0-9]*/task/*"):
        try: d[t] = (open(t + "/comm").read().strip(), *map(int, open(t + "/schedstat").read().split()))
        except OSError: pass
    return d
a = read(); time.sleep(4); b = read(); s = c.defaultdict(lambda: [0, 0, 0])
for t in a.keys() & b.keys():
    for i in range(3): s[b[t][0]][i] += b[t][i + 1] - a[t][i + 1]
print("; ".join(f"{n} run {v[0] // 10**6} wait {v[1] // 10**6} n {v[2]}" for n, v in sorted(s.items(), key=lambda x: -x[1][0])[:12]))
