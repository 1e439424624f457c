# HTTP requests are letters

## The problem

A game couldn't check a purchase or send a push without a worker of its own, which had to watch an outbox group and hold a token for every method.

## The design

A request is a letter whose receiver is `$http/NAME`. So it commits with its call, moves with its group, and is retried, listed, discarded and backed up by code that was there. A call that makes none runs no new code.
The write that drops the request also sends the group a letter with the response, which makes that exactly once.

None of the other options was built or timed.

| question | chosen | not chosen |
| --- | --- | --- |
| Which regional sends | The owner of the sender's shard of the directory. The router then spreads the load, repeats, and finds another | New kinds of message to the edge's own regional: a shorter way, and a second router |
| Where secrets are | In a setting, encrypted under a key derived from the authority. Edges hold only the ciphertext, and backups hold no such setting | A group on regionals, which needs a cache, and a way to learn that it is old |
| The idempotency key | A hash of the run's seed, made by the sandbox | The letter's number, which a restore could give out again |
| The hold after a restore | Requests are held while the restore's barrier is above the one that the admin last released. A request names its sender's catalog, and a regional that is behind doesn't send it | A flag that the command sets, which an older command would leave out |
| What ends a request | 2xx, and a 4xx that a method will hear of | Any status. An expired key's 401 would then tell every buyer that its receipt is false |
| Order | One at a time for a group and an endpoint | Many at once. It needs an outcome for each letter, not one for the pair |

The last is a real limit: one group's rate is one over the service's time, a trip to a regional and a commit. Requests [now go alone](requests-that-go-alone.md), unless they ask for order.

## What to watch

- Go's errors can quote what a server sent, and a server that isn't HTTP may echo the request's line. So a cause repeats only errors of the network and of certificates.
- The response's method must be closed to players, or they could call it with a status of 200. The sandbox checks that.
- A stolen edge can ask for requests to named endpoints, and read the answers, as it could by running any group.
