#!/usr/bin/env python3
"""Sorts a replay's calls by the time since their own cell's outage began or ended, and other calls by the time since any did."""
import bisect, collections, sys
STEPS = [0, 25, 50, 75, 100, 150, 250, 500, 1000, 1500, 2000, 4000]
KIND = {'grant': 'iw', 'spend': 'iw', 'list': 'ir', 'update': 'cw', 'leave': 'cw', 'nearby': 'r', 'get': 'r'}
rows = collections.defaultdict(lambda: [0, 0, collections.Counter(), [], collections.Counter()])
total = count = 0
for name in sys.argv[1:]:
    outages = []
    for line in open(name):
        f = line.split()
        if f[0] == 'outage':
            outages.append((f[1], f[2], int(f[3]) / 1e3, int(f[4]) / 1e3)); count += 1
            continue
        if len(f) < 13:
            continue
        at, ms, cell = int(f[1]) / 1e3, int(f[2]) / 1e3, f[3]
        kind = KIND.get(f[8], 'bw' if f[7] == 'score' else 'other')
        step = lambda t: STEPS[bisect.bisect(STEPS, max(t, 0)) - 1]
        own = [o for o in outages if o[1] == cell and o[2] - 25 <= at]
        if own:
            o = own[-1]
            key = ('1 out', step(at - o[2])) if at < o[3] else ('2 back', step(at - o[3]))
        else:
            since = min([at - o[2] for o in outages if o[2] - 25 <= at], default=1e9)
            ended = min([at - o[3] for o in outages if o[3] - 25 <= at], default=1e9)
            key = ('3 elsewhere', step(since)) if since <= ended else ('4 else, end', step(ended))
        row = rows[key]; row[0] += 1; total += 1
        if kind == 'iw':
            row[3].append(ms)
        if ms > 30:
            row[1] += 1; row[2][kind] += 1; row[4]['p' + f[9]] += 1
print(total, 'calls', count, 'outages')
for key in sorted(rows):
    n, late, kinds, times, paths = rows[key]; times.sort()
    q = lambda p: times[int(p * len(times))] if times else 0
    top = lambda c, k: ' '.join(f'{a}:{b}' for a, b in c.most_common(k))
    print(f'{key[0]:11} {key[1]:4} {n:6} late {late:4} {100*late/n:5.1f}% iw {q(.5):5.1f} {q(.9):5.1f} | {top(kinds, 5)} | {top(paths, 3)}')
for part in ('1 out', '2 back', '3 elsewhere', '4 else, end'):
    n, late = (sum(r[i] for k, r in rows.items() if k[0] == part) for i in (0, 1))
    print(part, late, 'of', n, f'= {100*late/max(n,1):.2f}%; {100*late/total:.3f}% of all')
