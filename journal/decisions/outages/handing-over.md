# What a stopping node hands over

[A rolling restart](restarts.md) failed no call, but only 92.8% were on time. We listed the late calls by their time from each signal.

| when | what was late | now |
| --- | --- | --- |
| After the stop | With a whole domain down, a group has lost its owner and its heir, and commits through a regional. Players have lost their standby too | The documented steps take one node at a time |
| 0.2 to 0.4 s after the start | Peers took the node back at its first pong, and sent it calls while it loaded its functions: 60 to 130 ms each | Its pong says that it is cold, and a peer that has it down keeps it so. In one run each, 76 such calls became 5 |
| At the notice | Players reached the standby before it had their causal sites, which it opened only on a verdict | It is told 250 ms ahead |
| At the stop | Shards, causal groups and crowds' groups waited for elections | They are handed to other voters first |

Clients are then diverted, so that each connects to its next entry before it leaves. A stop takes 0.7 to 1 s in place of 0.2, and a node at rest skips the first two steps.

Only a peer that has already found the node down heeds its coldness. So a whole cluster that starts together waits for nothing, and a vote that is needed is held back for 3 s at most.

## What isn't handed over

A player's own group. Its next call wins it by a [bid](bids.md) in the time of a write, and an edge may own 100,000 that won't be called before it is back. For the same reason a node loads no groups ahead of its return.

## Figures

`replay commute --duration 45s --players 2000 --rate 1500 --outage-max 10s --outside-faults` on `far-9-dense`, with one of its nine edges always out. The twelve nodes shared three cores of a busy machine; one run each, and no call failed.

| | on time, % | late calls | of which births |
| --- | --- | --- | --- |
| no restart | 99.26 | 509 | 5 |
| one node at a time; six in the 45 s | 99.16 | 581 | 105 |
| one domain at a time, which is a third of the edges; all nodes | 95.46 | 3,124 | 158 |

With no outages (`steady`), and eleven nodes restarted in 36 s, 99.58% were on time. So 99.8% is not shown. Many of the late calls there were at other nodes, as a process started or ended on their cores.

## Births are what is left

A restarted seat asks the directory before it joins a group whose name was [minted](../placement/minted-names.md) before its run, in case its disk is old. Clients keep spare names for up to ten minutes, so about half of births are late after their cell's neighbours have restarted.

| option | verdict |
| --- | --- |
| Skip the question once the name's other first seats have vouched, on the very disks that it names | It seems sound, but relaxes a rule against lost writes, and needs its stories and a sweep. Not built |
| The entry tells clients to renew their names when one of its partners restarts | Safe, but a new record in both clients. Not built |
| Don't renew names at a standby, which we had taken for a stampede | Tried: late births doubled, and no other call gained |
