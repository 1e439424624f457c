#!/usr/bin/env python3
"""Says where the writes of a traced run spent their time, in ms.

    hops.py TRACE-FOLDER VARIANTS SECONDS

It looks at the last SECONDS of the game. The follower is the one that completed the quorum.
"""
import bisect, collections, glob, statistics, sys

folder, variants, seconds = sys.argv[1], int(sys.argv[2]), int(sys.argv[3])
TURN, SETTLING = 500_000, 30_000  # µs

events = collections.defaultdict(list)  # of (time, group, numbers...), by kind
for path in glob.glob(folder + "/*"):
    for line in open(path, errors="replace"):
        if line.endswith("\n"):
            time, kind, group, *numbers = line.split()
            events[kind].append((int(time), group, *map(int, numbers)))


def indexed(kind, *fields):
    lists = collections.defaultdict(list)
    for event in sorted(events[kind]):
        lists[tuple(event[i] for i in fields)].append(event)
    return lists


def reaching(listed, seq, since):
    """The first event that covers a write."""
    return next((listed[i] for i in range(bisect.bisect_left(listed, (since,)), len(listed)) if listed[i][2] >= seq), None)


calls, served, ends = (indexed(kind, 2) for kind in ("call", "serve", "done"))
hops = [indexed(kind, 1, 3) for kind in ("send", "recv", "acking", "ack")]
voters = indexed("voter", 1, 2)
last = sorted(write[0] for write in events["write"] if write[1].startswith("presence"))[-20]
rows = collections.defaultdict(lambda: collections.defaultdict(list))
for at, group, number, seq, owner in events["write"]:
    if not last - seconds * 10**6 < at < last or variants > 1 and at % TURN < SETTLING or not calls[number,] or not ends[number,]:
        continue
    began, _, _, entry, _, _, intake = calls[number,][0]
    ended, _, _, level = ends[number,][0]
    followers = {voter[3] for voter in voters[group, seq]}
    ways = [[reaching(hop[group, follower], seq, at) for hop in hops] for follower in followers]
    ways = sorted((way for way in ways if all(way) and not way[0][4]), key=lambda way: way[3])
    if intake > 10**6 or len(ways) < len(followers) // 2:  # it was no client's call
        continue
    sent, received, synced, acked = (event[0] for event in ways[len(followers) // 2 - 1])
    arrived = served[number,][0][0]
    row = rows[["", "strict", "bounded", "causal"][level], "local" if entry == owner else "remote", at // TURN % variants]
    for name, took in dict(total=ended - began + intake, intake=intake, forward=arrived - began, run=sent - arrived, out=received - sent, sync=synced - received, back=acked - synced).items():
        row[name].append(took / 1000)

for key, row in sorted(rows.items()):
    total = sorted(row.pop("total"))
    means = " ".join(f"{name} {statistics.mean(times):.2f}" for name, times in row.items())
    print(*key, f"n {len(total)} p50 {total[len(total) // 2]:.2f} p99 {total[len(total) * 99 // 100]:.2f}; means:", means)
