# Why frames a call rise in a commute

## The problem

Among 400 edges a call took 3.3 frames in the first minute and 3.8 to 4.4 in the fifth. A district's took 2.6. We suspected commuters, who get ever farther from their teams.

## The method

`BenchmarkRush` in `internal/tools/sim/placement` plays the replay's own commute on the real node: each player has its own groups, moves, and announces them as a client does. It shares each frame among the urgent messages in it, or else the lazy ones.
It plays about 4,000 calls a second of real time, so a metro is played with one player in three. That widens the neighbourhoods and the walks, and shares fewer frames.

## What rises

Frames for each call, early and after some minutes:

| | 12 edges, all players | 134 edges, a third of them |
| --- | --- | --- |
| all | 3.13, 3.33 | 3.88, 4.33 |
| personal calls that are forwarded, and all answers | 0.17, 0.26 | 0.19, 0.29 |
| their short cuts, and the further voter that those ask | 1.28, 1.37 | 1.36, 1.49 |
| takeovers | | 0.02, 0.07 |
| updates of sites that travellers have left | 0.003, 0.009 | 0.01, 0.05 |
| teams' calls | level | level |

The third row includes all updates and acks of personal groups. **So the suspicion was wrong.** A run begins with every group at its player's cell, which never happens again. Walks cross borders, and outages leave groups at the standby.
The share of personal calls that are forwarded goes from 4% to 18%, each at about four frames more, and is then level. With no outages the rise is two thirds as large.

A calm metro takes no more frames than a district at the same calls for each edge. Noisy hosts add 0.55, in spares and hedges.

## Options

Twelve edges, 4% of them out, in the last two of five minutes; one seed.

| a group goes back to its edge at | frames | moves in all | on time, % | on noisy hosts: frames | on time, % |
| --- | --- | --- | --- | --- | --- |
| its tenth call, as before | 3.33 | 7,500 | 99.988 | 3.59 | 93.6 |
| **its third** | 3.26 | 15,700 | 99.988 | 3.53 | 93.9 |
| its second | 3.25 | 17,200 | 99.989 | | |

The noisy figures are of minutes 3 to 4.5. A quarter of the price for any handoff among voters cost 0.03 frames more than it saved.

[Ten calls](fewer-moves.md) had been chosen by counting moves. But a lazy handoff costs about one call's messages, and saves five to seven forwarded calls, each of which two hosts can make late. A group with under ten calls in five minutes never went back at all.
The third call takes away about a third of the rise. The rest is players who stand near a border, and following those costs more than it saves.

## Among slow hosts

400 real edges still went from 3.85 frames a call to 4.50 in four minutes. [Diverting](../slow-nodes/slow-patches.md) made a part of that. It took 549,000 groups from their cells in three minutes, of which 229,000 were handed back as diverted.
In 200 s of the model of such hosts, frames rose from 4.84 to 5.69, and with the new rules from 4.73 to 5.33. Its hosts' spells add spares too, so only the difference is diverting's.

So the rise is smaller, and has not ended. It is no leak: in [an hour](../measuring/an-hour.md#without-trades), frames and copies are level from the tenth minute at the latest. A run's first minute is the cheap one, since every group begins at its player's cell.

A wider metro adds the moves of travellers' idle groups, and copies of their teams. [Those now give way](../slow-nodes/precautions.md#what-grows-in-a-commute) on slow hosts.
