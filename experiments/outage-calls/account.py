#!/usr/bin/env python3
"""account.py CALLS [OUTAGE]: a replay's late calls by their place and time in an outage, or those of one outage in order."""
import collections, glob, sys

Call = collections.namedtuple("Call", "at took late method cell entry node last path attempts queue commit forwarding")
AGES = [(100, "0 to 0.1 s"), (300, "0.1 to 0.3 s"), (1000, "0.3 to 1 s"), (3000, "1 to 3 s"), (float("inf"), "later")]
IN_FLIGHT = 25  # ms before an outage, from which a call may meet it


def load(prefix):
    """Times are in ms. A call's last is the node that ran its group's last call, for those that need the owner."""
    rows = [line.split() for name in glob.glob(prefix + "*") for line in open(name)]
    outages = sorted({(int(r[-2]) / 1e3, int(r[-1]) / 1e3, r[-3]) for r in rows if r[0] == "outage"})
    calls, owners = [], {}
    for r in sorted((r for r in rows if r[0] == "call" and len(r) >= 18), key=lambda r: int(r[1])):
        method, group, cell, entry, node = r[5], r[6], r[7], r[8][:-1], r[9][:-1]
        last = ""
        if method not in ("presence.nearby", "score.get"):
            last, owners[group] = owners.get(group, cell if method.startswith(("inventory", "kv")) else ""), node
        at, took, queue, commit, forwarding = (int(r[i]) / 1e3 for i in (1, 2, 12, 14, 15))
        calls.append(Call(at, took, r[4] != "true" or took > 30, method, cell, entry, node, last, int(r[10]), int(r[11]), queue, commit, forwarding))
    return outages, calls


def sort(call, outages):
    age = lambda since: next(name for limit, name in AGES if call.at - since < limit)
    for begin, end, node in outages:
        if begin - IN_FLIGHT <= call.at < end and node in (call.cell, call.last):
            return "owner out" if node != call.cell else "domain out" if (begin, end) in domains else "cell out", age(begin)
    for _, end, node in outages:
        if end <= call.at < end + 3000 and node == call.cell:
            return "cell back", age(end)
    for begin, end in domains:
        if begin - IN_FLIGHT <= call.at < end:
            return "beside one", age(begin)
    return "elsewhere", age(max((begin for begin, _, _ in outages if begin - IN_FLIGHT <= call.at), default=-1e9))


outages, calls = load(sys.argv[1])
domains = [span for span, nodes in collections.Counter(outage[:2] for outage in outages).items() if nodes > 1]
if len(sys.argv) > 2:
    begin, end, node = outages[int(sys.argv[2])]
    for call in calls:
        if call.late and begin - IN_FLIGHT <= call.at < end:
            print(*call._replace(at=round(call.at - begin)))
else:
    made, late = collections.Counter(), collections.Counter()
    for call in calls:
        made[kind := sort(call, outages)] += 1
        late[kind] += call.late
    print("out:", *(f"{node} at {begin / 1e3:.1f} s," for begin, _, node in outages), f"late {late.total()} of {made.total()}")
    for place in ("cell out", "domain out", "beside one", "owner out", "cell back", "elsewhere"):
        print(f"{place:10}", *(f"| {name}: {late[place, name]}/{made[place, name]}" for _, name in AGES))
