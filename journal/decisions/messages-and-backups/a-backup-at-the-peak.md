# A backup at the peak

## The problem

`experiments/crowd/play ... district` on 14 quiet cores has 12 edges, 200,000 groups and 6,000 calls/s, with one edge always out. It was 99.92% on time. With a backup in it, the same seed was 98.54%, and 86% in its worst 4 s.

The backup took 12 s, so each edge exported 1,400 groups a second, three times its calls. Those of the edge that was out were taken over at that rate: 10,000 more takeovers, all at one standby, which had two cells' players.

## Options

| option | verdict |
| --- | --- |
| Owners queue exports behind calls | Not built. A batch that times out is repeated group by group, which is dearer still |
| Leave an absent owner's groups until the end | Not built. Their names must be kept, and the takeovers still come if it stays out |
| **The command keeps to 200 groups a second for each node, if the nodes average over 50 calls a second** | Built. It looks once, at its start. From about 200 nodes the command itself is slower than that |
| **An export's read is confirmed lazily while players call** | Built. It then needs no frames of its own |

With both, the backup took 69 s of a run of 100 s that was 99.81% on time, and 99.4% in its worst 9 s. That run's cores had other work, and 1.3% stolen. Each figure is one run.

## Forced moves

These needed no change. The same game with `--moves-per-minute 600`, which is these edges' share of 20,000 among 400, was 99.92% on time in one run of 40 s. An earlier build had the same without them.
