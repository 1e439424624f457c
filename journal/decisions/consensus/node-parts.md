# Splitting the mesh, and taking the decisions out of the replica

## The problem

One type framed messages, judged who was up and exposed old disks, over one record for each peer. Six other types embedded it. A group's consensus was spread over 140 methods that also sent, stored and kept time.
None of that had a test but the simulator.

## What was done

| package | does | sees of the others |
| --- | --- | --- |
| `frames` | batches messages, and hands each to its handler | a gate of four methods, and a watcher of three |
| `liveness` | verdicts, slow peers, the time | `frames` |
| `rollback` | testimony, claims, farewells, hearings | eight methods, which its tests fake |
| `paxos` | what a voter answers, who has won, what a quorum holds | nothing: no clock, disk or network |

Nothing embeds the mesh now: each type keeps named fields for the parts that it uses. Each part has its own record of a peer, so a frame takes a few more lookups. With old and new sharing one core, four runs of `BenchmarkCall/game` put the last split at 0 to 3% of the node's own logic.
Allocations and frames are the same.

## Options for the consensus

| option | verdict |
| --- | --- |
| One step function for a group, which gives back all that is to be stored and sent | Not built. Whom to send what, and when, rests on round trips, slow peers and spare time. That is most of `core`, and it would all become inputs |
| **Step functions for the decisions on which safety rests** | **Built.** 300 seeds gave the same counts before and after |

A model joins those functions by a network that delivers anything at any time. It runs 10,000 schedules in a second, and catches the eight mutants that we tried in it, the last at schedule 9,803.
The bid, the short cut, claims and changes of seats are still decided in `core`, and only the simulator tests them.

## What went wrong

The first split went through peers in the order in which each part had met them. That changed nothing but the order of some frames, and a test of overload failed. It also failed for 6 seeds of 24 without the split.
The parts now share one order, and the weakness was the intake's.

## What the seeds found meanwhile

| once in about | fault | rule now |
| --- | --- | --- |
| 100,000 | A damaged replica's failed messages were decoded, in two places, and the node stopped | Only a sound replica's keys are read. An assertion in 2,500 seeds found no third place |
| 35,000 | One owner finished a move and the next turned it back, under one number. Calls went for good to the voter with the losing end | It gives way to the directory's config of the same number |
| 500,000 | A birth that named a lost disk arrived after the search for such groups | The shard puts it off. One at a level of the caller's choice is not checked |
| 500,000 | A voter that was behind asked the same cut-off seat to stand for ever | It stays in memory while it defers, and asks a seat whose ballot is below its own promise |
