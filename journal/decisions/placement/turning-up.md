# A player who turns up brings its groups

## The problem

An app that opened far from its groups paid for a lookup, made two calls to be believed, and met the move with its third. Each group paid again.
These are medians of 40 players in the simulator's far town, with 12 ms of radio and writes 500 ms apart
(`go test ./internal/tools/sim/placement -v -run GroupsComeTo`). The floor is 18.5 ms at the owner, 29 from 20 km, and 70 from another metro.

| opening | writes 1 to 4, before | after | another group, 1 s later: before, after |
| --- | --- | --- | --- |
| 20 to 25 km, plain | 67, 30, 42, 19 | 29, 19, 19, 19 | 67, 19 |
| with one word, 200 ms earlier | 66, 30, 41, 19 | 19, 19, 19, 19 | 66, 19 |
| another metro, plain | 109, 70, 133, 19 | 107, 19, 19, 19 | 109, 19 |
| with one word, 200 ms earlier | 109, 70, 133, 20 | 107, 19, 19, 19 | 109, 19 |
| with one word, 400 ms earlier | 109, 70, 132, 20 | 19, 19, 19, 19 | 109, 19 |

## Who knows a player's groups

| option | trouble |
| --- | --- |
| The app keeps a list | Lost with the phone, and no help to plain HTTP |
| A group that lists them | A write for each new group, and it must itself be found and fetched first |
| Its last entry remembers them | A lookup in every call, and a game's server names no player |
| **Their names** | Groups that the player shares don't come |

Access rules already tie a name to a player. Seats are stored by name, so a node finds a player's with two seeks for each function. [The table of owners](finding-a-group.md)
says which nodes to tell. If it knows none, or the latest has nothing, a regional of each near metro looks in its own table.

The word is not sent on connecting, because a client that has just dialled is near its seed and not yet near its player.

## Making the move short

We expected the word to be enough. With it alone, a write 200 ms later took 25 ms from 20 km, and one 400 ms later still took 69 ms from another metro.
A trace showed two causes.

- The group is handed off under its joint config, and the new owner committed that at leisure. For 200 ms and more its calls waited for the old seats. A hurried move now stays hurried after the handoff.
- A learner that had answered its snapshot was asked once more whether it had caught up. That was a round trip and eight messages in every move.

A move now takes five round trips. From another metro that is about 300 ms, so 200 ms of notice is not enough there.

**A move can still make a call late.** From 20 to 22 km, a write that starts 40, 50 or 60 ms after the word takes 35 to 41 ms, where staying would give 29. Before 30 ms and from 70 on,
it is no slower than staying. It meets the joint config, which has no short cut. Closing that window needs votes and pledges from both sets of seats; we did not try it.

## Believing a single call

Plain HTTP has no word, so a first far write stands for it. The first version believed any. A test of a server that wrote to 300 inventories drew all of them to its entry,
and one gift took a group from a player who was playing. Others' writes are now doubted while the player is heard from, and rationed for each entry.
The same test found that our quicker review of crowds moved any group on one far call. It now needs two of the last three, and six samples.

## A causal group with a few travellers

Three players cross the town with tokens and no announcements, and make three writes in each cell (`-run CausalGroupTravels`; about 120 first calls a row).

| first call at a cell, on time | before | after |
| --- | --- | --- |
| a socket, 1 s after the party's last call | 91% | 100% |
| a socket, 100 ms after | 88% | 100% |
| plain HTTP, 1 s after | 8.5%, median 45 ms | 99%, median 24 ms |
| plain HTTP, 100 ms after | 6.6% | 96 to 98% |

We took the distance for the cause. Most of it was that a plain HTTP answer waits until its entry's site is open, and the site began to open only after the answer.
It now opens beside the call, on a guess at the level that the owner checks. That and the following together gave 90% and 72% for plain HTTP. The rest came from:

- trying the table's owner before a stale token's;
- running a call as soon as the writes that it waits for arrive, so that it shares their commit;
- allowing for the last cell's late pushes when looking for a trail;
- planning the move after the commit. A handoff could overtake the new site's snapshot, and the call then waited 500 ms.

What is still late are calls at the second and third cells, before there is a trail. Following from the second cell would also move neighbourhoods, whose callers go nowhere.

## A team at an event

Of a team's first 20 writes at an event 24 to 30 km from home, 70% were on time, and 84% are now (`-run ATeamBrings`). Its old samples draw it to a place halfway,
where it must stay for 45 s. We left that, since a team that is half at home would otherwise go to and fro.

## On a running cluster

`replay day --warm` for 45 s on `far-18`, with 2,000 players (seed 5) and 1,500 (seed 6). Cluster and generator shared four cores of a machine that was over 85% busy,
so only the differences mean anything. Births count. Seed 6's later build also has other changes, minted names among them, which are worth about 0.2 points. In the plain runs a call to a cell that is out simply waits.

| on time, seeds 5 and 6 | before | after |
| --- | --- | --- |
| all calls, our client | 93.6%, 95.7% | 97.4%, 97.7% |
| a session's first five calls somewhere new | 71.8%, 73.6% | 91.5%, 91.5% |
| all calls, `--http` | 90.1%, 85.4% | 94.8%, 88.2% |
| a session's first five calls somewhere new | 64.1%, 59.7% | 77.5%, 75.6% |

Leaving births out, the misses that the report lays to a cold route fell from 93 to 9 and from 66 to 5 with our client, and from 126 to 18 and from 92 to 20 with `--http`.

It costs moves: 14 to 73% more in those runs, since groups come that the session never calls. `commute`, with both builds side by side, went from 93.7% to 94.3% and
from 83.3% to 86.3%, with 36% more moves and 8% fewer. `dither` for 60 s on `far-16` made 961 moves against 957, and `greedy` 5,192; half of its players leave for good, however short the run.
With `--http` it made 1,526 against 481, with as few reversals. That fits each leaver now bringing its other groups.
