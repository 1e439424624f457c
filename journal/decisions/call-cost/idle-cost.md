# What an idle node spends

## The problem
`tagalong bench idle` gave 1.22% of a core after a restart, and 4.9% with 100,000 groups resident. The goal is 1%, and the gap
suggested that something visits each resident group.

## What it was
Nothing does. With `--duration 30s` the resident case gave 1.02%. Read each second from `schedstat`, a node sat at 1.1% but for single
seconds of 15 to 24%. Those were whole collections: the governor called `FreeOSMemory` three seconds after any second of activity,
however little there was to free, and one such second fills a 5 s window to 4%. It now collects only for an eighth of the heap.

The rest is wake-ups: 40 ticks and about 40 heartbeats a second, and ten more from a ticker in Pebble's compaction scheduler, which
looks for a change in a limit that we never change. Pebble exports a scheduler without the ticker, though under a name for tests.

| `bench idle --duration 10s`, the two builds side by side on a busy machine | resident | after a restart |
| --- | --- | --- |
| before | 1.00, 1.03, 0.80% | 0.99, 0.98%; a third run was refused as overloaded while it ran |
| with both changes | 0.81, 0.84, 0.72% | 0.79, 0.90, 0.78% |

The first of the later runs freed from 4 MiB of garbage on, and the others from 1 MiB.

## Resting
A slower tick seemed out of the question, since failures are detected by it. But nobody waits to hear that an idle node has failed.
After 3 s without a user's call or a sync, a node beats every 300 ms and tells its watchers so; once those that it watches rest too, it
ticks every 100 ms. Any call ends that at once. The price is that a resting node's failure takes half a second to notice, unless a
call meets it, and that a timer on one may fire 100 ms late.

| `bench idle --duration 10s`, one run each on an 8-core VM where wake-ups cost more | resident | after a restart |
| --- | --- | --- |
| before | 1.96% | 1.63% |
| any message counts as work | 1.72% | 1.98% |
| the platform's own reads don't | 0.33% | 0.57% |

The first try gained nothing, because regionals poll the root every 2 s.
