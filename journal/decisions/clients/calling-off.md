# Order across sites and deploys

[Write order](write-order.md) had two known breaks, and bounded reads one that is related.

## A causal write that one site accepts and another refuses

A client's attempt runs at a site, and the answer is lost. The next site's function refuses the same write, and the client goes on. The first run merges later, behind the client's next write.

While the first site is cut off, nobody can tell whether it ran the write. So one of three things has to give:

| give up | what happens |
| --- | --- |
| order | as it was: silently wrong |
| the first run | other players at that site have seen it, and their writes rest on it |
| **time** | the client's later writes to that group wait |

The owner fences the call off, and answers only when every open stream has *seen* a later state. That was recorded already, to know when request IDs may be forgotten, so it only had to be hurried.
A causal fence lets no later write run by itself. If a site brings the write meanwhile, the client is told that it ran.

It takes an unknown outcome and then a refusal, so no usual call pays. Asking only the sites that the client tried would not help much: the outcome is unknown because that site is out.

## A read that a deploy turns into a write

A client gives no place in its order to a method that it knows for a read. Such a call now says so, and is sent back if it would write. The client then gives it a place, or fails it if a later write has been started.

That also makes it safe for a bounded copy to answer: no attempt of such a call can have written. Any other repeat goes to the owner, which confirms with a quorum that it still is one.
A deposed owner that lacked the deploy had refused nothing, but could still answer the read.

| not chosen | why |
| --- | --- |
| Refuse such deploys | It would also refuse the rollback of a deploy that went the other way |
| Hold the first such write until the bound has passed | 2 s for every group, and order would still need the mark |

**What stays open.** A client doesn't know a method until it has answered. If that first call is hedged across such a deploy, one attempt may read and the other write.
To close it, every first call of a write would need a second round trip, or every hedged first read a fence, which in a causal group waits for the very site that caused the hedge. It was [closed later](../../bugs/clients/first-call-reads-and-writes.md), more cheaply.
