# The park's late calls, by cause

## The problem

[`park`](park.md) was 68 to 86% on time, and needs 95%. We listed every call with its `Timing`, beside each node's counts.

## Found so far

| seen, on four edges with 10,000 players and no outage | cause | change | by itself |
| --- | --- | --- | --- |
| Half of all hits in a raid were forwarded, though a lobby's players share a cell | A strict group followed any caller's approach. It then took the others for one client that wavers, and stayed | A group that several players call is a crowd's | 50 to 11% forwarded |
| 17,800 pongs a second, for 10,000 calls | Each watcher pinged after 0.4 s of silence | A busy entry asks for four times the rest | 2,450 a second |
| 147 groups left their own callers' edge in one second, as `late` | We infer that a queue had raised its gauges | No group leaves the entry of most of its calls for latency | Shown only in the planner's test |
