# Three things that were up, and no use

A verdict says that a node is out. Each of these faults left the node answering, so nothing reacted.

## A regional whose syncs take 300 ms

Every birth waits for its shard's owner, and an owner for its own disk. A third of births took a second, at any edge.

| option | verdict |
| --- | --- |
| Let the owner answer on a quorum of the others' disks | It changes the claims that expose an old disk, for a rare fault. Not built |
| Play dead, as a node does whose sync takes a second | It would lose its vote too, and all its seats after 35 s. Not built |
| Judge by strain, as edges do | A regional that has given its shards away has little strain, so they would come back. Not built |
| **Four slow syncs in a row put it under pressure, and it hands its system groups to their other voters** | Chosen. It keeps its seats, so it goes on syncing and knows when the disk is well |

`go test ./internal/tools/sim/overload -run GoRoundARegional -v` gives a birth's ninth decile: 96 ms before the fault, 0.4 to 1.2 s in its first five seconds, and 96 ms from then on.
It first waits 2.5 s, which we added after a bulk load on real machines had put regionals under pressure 13 times, mostly for about a second. Then the handoffs themselves wait for the slow disk. New shards are born under another owner, and all go back afterwards. `status` used to need some sixty syncs to name the disk, and now needs four.

## A path that drops full-size packets

TCP connects, and then sticks at its first long write, with every small frame behind it. After 3 s the connection was dropped, and the next stuck in its handshake.

| option | verdict |
| --- | --- |
| `tcp_mtu_probing` | It is the machine's setting, and no socket's |
| Always use segments of 1,200 bytes | No outage at all, but every network with large packets would pay, and nobody would hear of the fault |
| Read the kernel's count of retransmissions | A cut link looks the same |
| **Race a handshake that sticks for 300 ms with one in small segments** | Chosen. The size is announced in the SYN, so it holds both ways |

A peer that was only paused answers both at once. At first the earlier answer won, so a regional that was paused twice within seconds could be blamed on the MTU for a minute.
The full-size handshake now gets 300 ms more once the small one has ended (`TestAPeerThatWasPausedIsReachedInFullSize`). A narrow path takes as much longer to connect.
Full size is also tried again after 2 s, and `status` names the path only if that loses too. It is then tried each minute, which is how the warning ends.

A connection that was open when the fault began still sticks once, for 3 s, and its peer is taken for down meanwhile.
We had the kernel drop every packet over 1,400 bytes of a running cluster (`tc qdisc add dev lo root tbf rate 100mbit burst 1400 limit 10000000`, in a network namespace), and put 5 KB at an edge.
Small calls there were back after 4 s, and `status` named the paths. Before, none was answered in the 22 s that we waited.

## An edge with more groups than fit in memory

Where a group is called from is kept with its resident replica. An edge that drops each group between its calls saw every call as the first, and one call moves nothing.
In the simulator, an edge with room for 20 groups still owned 200 of 200 after three calls of each from 15 ms away. Now it owns 2 after the second call.

To store the tally on eviction would cost a write, and a read at each load. Instead a call from another entry leaves a trace of 16 bytes in a table with no chains: the entry, the heat and the time.
The table is made at a node's first eviction, and is 8 MiB at most. Calls from the node's own cell never touch it. A crowd's evidence is still lost, but a crowd's group is seldom the one that is dropped.
