#!/usr/bin/env python3
"""timeline.py CALLS [OUTAGE [STEPS [KEY...]]]: late calls by outage, or what each edge did in each $STEP ms of one. OUTAGE w0 is the worst."""
import collections, glob, os, sys
STEP = int(os.environ.get("STEP", 100)) * 1000
C = collections.Counter
rows = [l.split() for n in glob.glob(sys.argv[1] + "*") for l in open(n)]
start = min(int(r[1]) for r in rows if r[0] == "start")
outages = sorted({(int(r[-2]) / 1e3, int(r[-1]) / 1e3, r[-3], r[1]) for r in rows if r[0] == "outage"})
calls = [r for r in rows if r[0] == "call" and len(r) == 18]
late = lambda r: r[4] != "true" or int(r[2]) > 30000
short = lambda n: n.rstrip(".").split("-")[-1][-3:]
if len(sys.argv) == 2:
    cells = C(short(r[7]) for r in calls)
    print("cells", *(f"{c}:{n // 25}" for c, n in cells.most_common()))
    edges = [100, 200, 300, 500, 1000, 1500, 2000, 3000, 1e9]
    print("late until ms", *edges[:-1])
    bad = [(int(r[1]) / 1e3, r) for r in calls if late(r)]
    for i, (b, e, n, k) in enumerate(outages):
        mine = [(t - b, r) for t, r in bad if b - 25 <= t < e - 25]
        by = C(next(x for x in edges if t < x) for t, r in mine)
        print(i, short(n), k[:4], f"{b / 1e3:.1f}+{(e - b) / 1e3:.1f}", len(mine), ":", *(by[x] for x in edges), "|", *(f"{c}:{m}" for c, m in C(short(r[7]) for t, r in mine).most_common(4)))
    sys.exit()
if sys.argv[2].startswith("w"):
    bad = [int(r[1]) / 1e3 for r in calls if late(r)]
    b, e, n, k = sorted(outages, key=lambda o: -sum(o[0] - 25 <= t < o[1] - 25 for t in bad))[int(sys.argv[2][1:] or 0)]
else:
    b, e, n, k = outages[int(sys.argv[2])]
steps = int(sys.argv[3]) if len(sys.argv) > 3 else 20
zero = start + int(b * 1e3) - STEP
print("out", short(n), k, "at", b, "for", round(e - b))
data = collections.defaultdict(lambda: collections.defaultdict(C))
for r in rows:
    if r[0] == "node":
        t = (int(r[2]) - 5000 - zero) // STEP
        if 0 <= t < steps:
            for kv in r[3:]:
                key, _, v = kv.rpartition("=")
                c = data[short(r[1])][key]
                c[t] = max(c[t], int(v)) if key.endswith("^") else c[t] + int(v)
for r in calls:
    t = (start + int(r[1]) - zero) // STEP
    if 0 <= t < steps and late(r):
        data[short(r[7])]["LATE"][t] += 1
        data[short(r[9])]["LATEat"][t] += 1
timed = ("cpu", "sys", "gc", "hub", "lane", "park", "chore", "written", "copied", "putoffbytes")
for node, d in sorted(data.items()):
    if node[:1] == "e":
        print("==", node)
    for key, v in sorted(d.items()):
        if node and node[0] == "e" and (len(sys.argv) <= 4 or any(key.startswith(p) for p in sys.argv[4:])) and (sum(v.values()) >= (5000 if key in timed or key.endswith("^") or key.startswith("parked") else 50) or key[:2].isupper()):
            print(f"{key:14}" if len(sys.argv) <= 4 else key, *(v[t] // (1000 if key in timed or key.startswith("parked") or key.endswith("^") else 1) for t in range(steps)))
