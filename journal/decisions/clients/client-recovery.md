# What a client does when its past, or its network, is taken away

## A restore
Watches dropped any result with a lower version, so that a bounded copy at the next entry couldn't step them back. After a restore into a fresh cluster
they showed 320 for as long as the new version was lower. The client could have compared the group's birth number too, but that survives a rollback of all disks,
and TypeScript keeps tokens opaque. Instead a resumed watch has the owner give its first result, and believes it. That is one more read at the owner, which the
watch goes to in any case for its second. No client compares versions now.

Of the rest that a client keeps, routes are hints, kept writes go again under their IDs, and a causal session gets `session_lost` once.
The Go client kept the old cluster's entries for good; it now asks its first URLs again when none can be reached, as TypeScript did.

## A lost session
If a client has kept writes, it sends them again before it believes `session_lost`. Otherwise one call fails. Going on silently would be a 200 without the write.
A watch can't fail without ending, and programs don't restart them, so it goes on and marks a reply.

`close` in TypeScript resolves with what is unsaved and never rejects: existing programs don't await it, and a rejection would end them.

## A domain that is cut off
Entry and standby hear each other, so neither says that it is cut off. Both call the third entry silent, and it says the same of them. The client ranked
all three alike and would not hedge to a silent one: in the test, a call failed after its whole minute. Disbelieving every disputed notice was the simple cure,
but an entry that is cut off alone also accuses its standby for a moment, and that would have slowed the usual failover. So a call may hedge among equals, and
of two that accuse each other, the one that has since served a call is believed.

## A change of address
Every socket goes silent and none closes. The Go client gave one up after 50 s.

| design | |
| --- | --- |
| Drop a socket whose pong is late | Not built. Every client of a stalled entry would reconnect at once, and a long message on a slow link would never arrive |
| Ask the system about its addresses | Not built. It misses a change at the carrier's NAT |
| **Ping after 0.4 s of quiet; if the pong is late, try a new connection, and drop the old only if that is answered** | Calls and watches were back in 0.6 to 0.85 s in both clients, in four changes through a relay on one machine |

The price is two pings a second from a client with a quiet watch, which keeps a phone's radio awake; its cost to an edge was not measured. A client with nothing
open sends none. A browser shows no part of a message until it is whole, so TypeScript acts at once only if two sockets are silent together.
A Go pool on plain HTTP has no such test, and still finds each dead connection by a timeout.
