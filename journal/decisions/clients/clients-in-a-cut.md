# What a client does in a cut, now that sites keep sheets

**The problem.** Each client kept its `local` writes, sent them again with receipts, and handed them to its successor. That was about 1,000 lines over three clients, and the cause of a long row of bugs.
With [stamps and sheets](../bounded-and-causal/writes-in-a-cut.md) a site hands its own writes in, and a resend can only do harm. What is left for a client is below.

## IDs that rise

A UUIDv7 was random within its millisecond, so two quick updates could be stamped backwards. Its 12 bits after the version are now a counter.

| the last ID is kept | verdict |
| --- | --- |
| for a pool, beside its clock | One player's stale stamp would drag thousands of others' IDs up to 10 s ahead |
| **for each group** | Chosen. Stamps are compared only within one |

The next ID is never the last plus one as a whole, since two devices that pass one stamp would then make the same ID. The other 62 bits stay random.
TypeScript and C# make an ID only at a call's first attempt. They must pass a program's own ID at that moment too. At the call's start, an earlier write that had yet to be sent would get above it.

## Giving up a session

| the program | verdict |
| --- | --- |
| calls a method at the moment when it wants to give up | It can't know that moment. A client stays with a site that it can still reach, so no error comes, and the player is unseen in its new cell |
| **says once that a group may give up** | Chosen. The client does so on a change of cell, with no round trip, or when a call's last attempt gets `session_behind` |

Waiting for `session_behind` alone would not do: the hedge to the old site answers first, every time.
An answer that is on its way at the change would tie the player to the old cell again, so it is dropped and asked for anew. The same rule ended [overlapping-calls-split-a-session](../../bugs/clients/overlapping-calls-split-a-session.md).

## Flushing and closing

A flush fails for any loss since the last one, even if a call has already been told. Otherwise it could succeed just because the lost writes had left the session.
Every entry refuses a flush during a cut. Those refusals don't count against the entry, or a flush would drive the group's other calls off the only site that can serve them.

We first had closing report a list of groups, in place of the writes. That stopped every Go program that read the old list from compiling, and gained nothing.
The list now has one `$flush` call for each group. A program that adds the sessions and repeats the calls, as before, learns whether the writes were saved.

## A new client's time

A call's time shows a node that it has been frozen, unless the client took that time from the same node. So a client sends none until two nodes have told it.
Only names from sockets count: two URLs may lead to one node. "None" is 1, since an entry reads 0 as the date in the request ID.

These are medians of 200 calls over HTTP, in ms, in `far-6-dense-2ms` with no radio, on four cores of a busy machine.

| call | with a time | with none |
| --- | --- | --- |
| bounded read, at a copy | 1.1 | 7.4 |
| presence update, which sets a lifetime | 11.5 | 30.1 |
| causal read | 0.9 | 0.9 |
| strict read | 5.9 | 5.8 |

In 31 connections the standby's Welcome came 0.2 ms after the entry's at the median, and 1.2 ms at most. So a phone pays only for the calls that it starts before its sockets are open.

A game server with one entry, or a client over plain HTTP, would pay for good.

| such a client | verdict |
| --- | --- |
| sends no time | The costs above, on every call |
| trusts its entry after some seconds | A frozen entry that is cut off never learns better |
| **sends the time while its own date agrees** | Chosen. It then assumes what any caller over HTTP does: that its clock has run |

## The checker

Causal groups with local writes had been held to less, since a `local` add or `cas` could run twice. All are now held to one order, and the cases for kept writes and local swaps are gone.
One guess was wrong: that a write which was answered has replaced all that its client had seen. A given-up write is answered even if it is stale, so the history marks those.
