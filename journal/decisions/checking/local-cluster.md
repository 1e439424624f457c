# One supervisor owns a machine's nodes

## The problem
`up` must leave no process behind however it ends, including paused nodes and nodes that a later `fault start` began.
A killed node must come back at the same URL. `replay` injects several faults a second, on one machine or many.

## Who is the parent
`fault start` could fork the node itself and write its pid to a file. That node would not be a child of `up`, so nothing
would end it when `up` is killed, and `fault pause` could not wait for the stop. I didn't build that. Every fault is an HTTP
request to the `up` process, which is the only parent. Several machines then came almost free: each row of `cluster.json`
names its supervisor.

Cost on an idle `far-town` (105 nodes, 32 cores at a load average of about 30), timed at the HTTP client:

| fault | requests | median | worst |
| --- | --- | --- | --- |
| pause | 20 | 2.2 ms | 4.4 ms |
| resume | 20 | 2.2 ms | 3.3 ms |
| partition or heal | 40 | 0.6 ms | 1.2 ms |
| kill | 5 | 69 ms | 79 ms |
| start, until it answers HTTP | 5 | 20 ms | 20 ms |

In the same runs `up` took 4.0 s on a new folder and 0.9 s to resume.

## Ending a paused node
A throwaway script forked a parent and a child, stopped the child, killed the parent with SIGKILL, and looked 200 ms later. Linux, ten trials each:

| the child | left behind |
| --- | --- |
| exits when a pipe from its parent closes | 10 |
| that, and is in its own process group | 0 |
| those, and has a parent-death signal | 0 |

A stopped process reads no pipe. Its own process group is enough, because the kernel sends SIGHUP and SIGCONT to a group that
is orphaned with a stopped member. But that depends on who adopts it, so Linux gets the death signal too, and macOS the first two
(never run there). The death signal follows the *thread* that forked, so each child has a locked thread, which also waits for it.

The nodes inherit the folder's lock. A second `up` therefore can't start while a dying node still holds its store or ports.

## Ports
While a node is killed its ports must refuse connections, so nobody can hold them open for it. I expected ports picked by the
kernel to be stolen often by outgoing connections. A script freed 210 ports, opened 3,000 loopback connections and bound the ports
again, twenty times:

| ports | lost, of 4,200 |
| --- | --- |
| picked by binding port 0 | 1 |
| below the ephemeral range | 0 |

That was far rarer than my guess, but one loss fails a run, and other clusters binding port 0 were not even part of the test.
So ports come from below 32768, and a cluster claims each chunk of 32 by holding its first *UDP* port. That needs no lock file, and the
kernel releases it however the holder ends.

## Founding once
The mark that says "founded" lives outside the founder's own folder, so a wiped founder joins. On several machines the founder's
whole machine may be replaced, mark and all, so there founding takes `--found`.

## What I got wrong
Three fault tests cut off nodes and expected answers, assuming that a group has three seats with at most one among those nodes.
They failed now and then, and I first read that as a stuck takeover. Printing the replicas showed five seats, on all four edges and one
regional: the refusals were right. The tests now put the group on the regionals first. The same holds for machines: placement knows domains, not machines,
so a machine with several domains can hold a majority. `HOST=regional` and `HOST=edge` came from that.
