# An archive comes in parts, and an import rolls forward

## The problem
`backup` succeeded on files that `restore` refused. An archive was one message of 12 MiB at most, and an import applied the
8 MiB limit of a write. But a group can pass both. Causal sites each check the limit alone, and their writes are merged whatever
the sum. Senders' counts and request records lie outside the limit, and a group may keep four million IDs for good.
Export coped by leaving records out, so after a restore a lasting ID could run again.

## Options
Only the last was built. The others fail on arithmetic.

| option | against it |
| --- | --- |
| raise the limit | a frame holds 32 MiB, and four million short records make an archive of 295 MB |
| import in several writes, with the group closed meanwhile | a file that is cut short, or a client that dies, has destroyed the old state |
| fill a new slot on every replica, as a snapshot does, and swap | a second way to install state in the ordered core, for a rare command |
| **stage the parts as ordinary keys; the last sets a flag; the owner then installs them** | each byte is written twice, and calls wait during the installation |

Staging needs nothing of the core but that flag. Until the last part, calls go on against the old state. After it, the import
can't be undone, and any owner finishes it: the next call does, or the group's wake. Copies forward while the flag is set.
An archive of one part over a small group is staged and installed in the same write, so the usual case has no code of its own.

Export reads its parts from a snapshot of the owner's disk, so calls go on. A change of owner breaks it off, and the tool starts again.

## Numbers
One shared machine, `up --city near-2`, through an edge, one run each. The group had 4,000,000 lasting IDs and 6.5 MB of values.

| step | time |
| --- | --- |
| send and stage 239 MB | 8 s |
| install, during which the group's calls wait | 23 s |
| export 295 MB | 9 s |
| move to an edge | 33 s |

The edge that passed all that on, and held a replica, peaked at 514 MiB of its 2,048.

## What I got wrong
I thought that parts were the whole fix. That run, and one with 80 groups of 7 MB, showed three more limits, none of them a size:

- A restore had 64 imports in flight, whatever their sizes. Through an edge, 36 of the 80 were refused as `overloaded`.
  It now keeps 12 MiB in flight. All 80 then came back, in 24 s.
- An import answered when its last part had committed, so the next request waited 23 s, longer than the tool's four tries of 5 s.
  It now answers when the group is installed.
- The move took 33 s of the 40 s that the command would wait. The wait now grows with the group.

The simulator kills the owner during an installation while a bounded copy is read. Without the copies' check of the flag,
the fourth take reads a key as absent.

## Left open
The parts of an import that was broken off stay among the group's keys until its next import. The tools hold a whole archive in memory; nodes don't.
