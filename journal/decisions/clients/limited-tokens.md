# Tokens that can do one thing, and end when they should

**Problem.** A game's purchase server must call methods that players may not, and a scraper must read every node's metrics.
Only the admin token could do either, so it reached every edge, while the security page said to keep it from them. With it, a
stolen edge could join a regional and take the authority, which can't be rotated. Three more faults had one root, that a token
was checked once, by whatever the node knew at that moment:

- a watch pushed a write made 7 s after its token had expired;
- a cluster's first development token got a 401 at an edge that had not heard of the key;
- after a change of login keys, 19 of 20 players got a 401, and under steady load all did, for as long as the load lasted.

## What a server's token is

These are arguments; nothing here needed measuring.

| option | for | against |
| --- | --- | --- |
| derived from the admin token | can be shown again | rotating the admin token stops the shop, so nobody would rotate it |
| one random token of each kind | least code | every rotation has a gap between the new token and the servers' redeploy |
| **named random tokens, whose hashes are in the signed trust record** | no gap: add, switch, remove. The record already merges by name, so older clusters need no migration | can't be shown again |
| short-lived tickets, fetched from a regional | what a revoked edge saw ends by itself | a renewal protocol in every client and script, and servers stop when regionals are out of reach |

Until it is revoked, an edge with altered software can change any group anyway, so tickets would help only between the
revocation and a rotation. `revoke` names the tokens to rotate instead. Functions see a server as the admin, so deployed
modules need no change.

Named tokens made concurrent changes of the record likely. Two regionals each sign their own copy, and the second could
overwrite the first before any regional had read it. That could have lost a revocation too. A change is now made again until
the published record holds it.

## Checking as an answer leaves

Checking the token in full again would hash it within the turn, for every answer. Instead a request keeps the number of the
credentials that it was checked against, and its expiry. While the number is the same, the check is one atomic load and one
reading of the clock. A socket's messages use the same check, where each used to hash the token twice.

`go test ./internal/api -run '^$' -bench PlayersCall`, one core of a busy machine, five runs, client included:

| | before | after |
| --- | --- | --- |
| socket | 24 to 27 µs, 33 allocations | 23 to 27 µs, 32 |
| HTTP | 30 to 44 µs, 73 allocations | 37 to 43 µs, 73 |

The noise is larger than any difference in time. I first meant to put the check in the watch, where the fault was seen. Slow
calls, held reads, slow bodies, logs, profiles and notices all had it, so it sits where records and responses are written.

## Refusing only after catching up

Making the minting call wait until every node has the key can't work: a node that is cut off never has it. So the node that
is about to refuse does the work. If the token could be news, it fetches the login keys, reads the root, and looks again. If it
can't, it says 503. An expired or malformed token is refused at once.

The key library gave each request its own turn at a rate limiter, inside the fetch's own timeout, so under load the winner's
fetch was always cancelled. A single flight would be wrong in a quieter way: a fetch that began before the key was published
would answer for a token that came after. Callers therefore share the *next* fetch. Fetches are a second apart and reads of
the root 200 ms, which bounds what forged tokens cost others; such a token waits that long for its 401.

**Not solved.** A node that is cut off takes an ended token until it hears of the change. A server's token can't be limited to
some functions.
