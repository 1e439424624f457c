# When a phone opens a connection

## The problem

At 4ac7e012, `park` collapsed within seconds of an outage, and handshakes took a quarter of the generator's CPU. We suspected the third entry, and counted the connections that phones opened.
In 30 s of `flaky` with 20,000 players on their own sockets, who need 40,000, there were 143,500 sockets and 51,800 probes. A TLS handshake costs an edge as much as several calls.

| who opened them | why | now |
| --- | --- | --- |
| Every phone whose entry or standby was out or suspect | To hold two good entries again. It closed the third 15 s after the outage, so each outage paid again | A third is opened when neither of the two will do. It is kept for five minutes |
| Every phone with a call or a watch at a paused entry, every 5 s | Its ping was late, so it tried a new connection, in case its own address had changed. The entry resumed to a full queue of them | None while an entry that answers says that this one is out |
| Every phone at an entry that was 0.6 s behind | The same. The handshakes then kept the entry behind, and any that was answered before the ping cost a reconnection too | It first pings its other sockets. If they answer, its address has not changed, and it waits 3 to 6 s |
| Phones that an edge had refused, every 1 to 2 s | The edge had no file left | [The measure's fault](../measuring/crowds-in-parts.md) |

The Go client also kept a probe's connection for 30 s, and let a dial to a full queue run for minutes. Both held files.

## What a phone gives up

With one entry out, nobody can tell it that the other has gone too. So it connects to the third when the last has left a call unanswered for 300 ms, or a ping for a watch.
A call that meets such a double outage takes about 250 ms longer, plus a handshake. It was late before, too.
An entry that has been out for about a minute is replaced after all, at a time that is spread over the cell. A new client that has heard the time from one node only replaces it at once, since it [needs a second](clients-in-a-cut.md#a-new-clients-time).

A change of address is noticed up to 0.2 s later. One socket that dies alone is replaced after 3 to 6 s, where it took under one; calls are hedged meanwhile, but a watch waits.

## Measured

The three rules were not timed one by one at full size.

| | sockets opened | probes |
| --- | --- | --- |
| `flaky`, 30 s, 4ac7e012's nodes. Before, with 20,000 phones, whom the edges could not all hold | 7.2 a phone | 2.6 a phone |
| the same after, with 13,200 | 2.8 | 0 |
| `park` with 3,000 phones on too few cores, so that it collapsed. With the first two rules | 3.6 | 3.7 |
| the full `park` with all three, on f6179fd6's nodes: 180 s, 13,200 phones | 3.7 | 0.9 |

The third row is why we added the third rule. In the hot edges' profile, handshakes were 13% of the CPU in a collapsed park with the first rule alone, and under 1% in the last row's third minute.
That park no longer collapses, but it still [falls with its load](../measuring/crowds-in-parts.md#the-park).

## Not built

- **TLS resumption in Go.** It spares the signature, which was 2 points of those 13; the hybrid key exchange, which it keeps, was 7. And a ticket is good only at the node that gave it, while most handshakes are a phone's first there. Nodes do give tickets to clients that ask.
- **A longer pause between reconnections.** It would slow the return to a restarted entry. After the changes above we saw no storm of them.
- **A cheaper path for watches.** They had seemed to take 15% of a loop. With lanes on threads, showings are 2% of a hot edge, and all writes to sockets 12%, most of it in the kernel.
