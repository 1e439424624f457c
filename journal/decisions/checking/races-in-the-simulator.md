# The race detector in the simulator

## The problem

A detached lane reads shallow copies of the hub's parts, with no locks. Any new method that follows a pointer which the hub changes is a data race.
Real clusters under the detector find those only in the code that a short run reaches, and most of the node's code is for faults. The simulator reaches it, but on one goroutine.

## Options

| option | result |
| --- | --- |
| Fingerprint the shared parts around a lane's turn | Kept, for one turn in 211. It sees a lane's writes, but neither its reads nor the hub's |
| Real threads in the simulator | Runs no longer replay, and the world needs locks, which order the very accesses in question |
| Hide the order from the detector, and filter out its reports on the world | Nine seeds didn't end in 400 s, and wrote 121,650 reports and 7 GB. We had expected it to merge repeats, but every caller makes another stack |
| **Hide the order, and give the turn a world of its own** | Chosen |

The detector judges by happens-before, and not by what really overlaps. So the turn runs to its end on a new goroutine, while the hub waits on a channel that the detector isn't told of.
The hub synchronizes with it only at the lane's return. All that the hub and the other lanes do until then counts as concurrent, and the run still replays.

Such an *early* turn has a copy of the disk, its own chance, and a list of what it has done to the world, which is applied at the return. The clock is read through `//go:norace`.
Without the detector a quarter of all turns are taken so, which tests that their writes reach the disk only at the return.

## Result

A seed takes about twelve times as long: 14.8 s of CPU for the first two, against 1.2. A planted race, in which a sync reads a detached lane's own writes, was reported by the first story that we tried.
The node as it stood had none, in 72 seeds of eight kinds.

## Limits

Functions that keep accounts in the world run on the simulated worker, and not in the turn. `sync.Pool` and atomics add real order, which may hide a race. The store, the sandbox and the transport aren't in the simulator, and have race tests of their own.
