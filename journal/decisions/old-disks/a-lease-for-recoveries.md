# A lease for recoveries

Edges that are cut off together hear the same whether or not an operator gives them up. So either they stop in every long cut, or they go on beside the recovered group. [They went on](../../bugs/disks/recovered-group-has-two-owners.md).

A restore and a deploy reach a group's own log in the end, so they can compare dates and say what they missed. A recovery goes round that log. Only it needs a lease.

| option | against it |
| --- | --- |
| Ask the operator to make sure that the nodes are off | That was the rule. Nobody can tell a cut from a dead site |
| A lease from the root | The whole city would stop when the root is out |
| A lease from most edges, as for access rules | Each edge would ask a thousand others every few minutes, and a recovery could never run where the lost edges are most of them |
| **A lease from the root or any regional** | A regional beyond the same cut renews it |

An edge's *tenure* lasts five minutes from when it put a question that the root or a regional then answered. Neither hears a retired disk. A start grants none. A real node already reads the root each minute for its tokens, so it sends nothing more while the root is up.

Without tenure an edge answers no call to a strict or bounded group as its owner, writes no causal group, and takes none over. It still votes, since an owner that has tenure can't be retired. The platform's own groups are on regionals, which need none.

A recovery first has every regional say that it has the retirement, and then waits 5 min 43 s, which allows for a clock that is slow by an eighth. The wait is per disk, so replacing some other edge's disk doesn't begin it again. It lives in the memory of the regional that was asked.

A regional that is silent, or was given up in the last day, may be renewing beyond the cut. The recovery is then refused without `--force`. After a day with no root, that side takes no player's call.

## What it costs
- `recover` takes six minutes.
- Edges that reach no regional stop saving after four to five minutes, and at once if they restart. That includes an outage of every regional. Causal reads and `local` writes go on. A single cut-off site loses nothing, since it has no majority.
- For a day after a regional's disk is given up or replaced, `recover` needs `--force`, which also accepts damaged replicas and empty groups. `--force --dry-run` shows those first.
