# Requests that go alone, deadlines and tokens

## The problem

A studio's trial found three things. One receipt that got a 500 held the next for 32 s. A push that got 410 was tried for ever, and its player couldn't be erased. And a store's token had to be renewed by a cron job that held the admin's token.

## Who waits for whom

[A request is a message](outbound-requests.md), and messages to one receiver go one at a time. Only the last option was built.

| option | against it |
| --- | --- |
| No hold behind a request that has failed | One that hangs still takes the only place, for 10 s at each retry |
| Move a request aside once it has failed | Its first hang still holds the rest for 10 s |
| A fixed number of queues for an endpoint | A burst puts some behind the stuck one |
| Only requests with deadlines go alone | It breaks nobody, but a purchase, which shouldn't be given up, keeps the fault |
| **Each request has a receiver of its own** | Order is lost, unless asked for |

The receiver is `$http/NAME/TICKET`. Retries, lists, discards, archives and the regional's check that an attempt is still open all go by the receiver, so they needed almost no change.

- **The ticket begins with the deadline.** So no stored format changed, and an endpoint's queues sort by it. The search stops at the first request that has no place, and still finds all that are overdue.
- **The endpoint's own channel numbers its tickets.** I first meant to give each a channel, and to forget it as idle ones are. That raises the ledger's floor, and a restore would have said that a deleted group owed messages to receivers which it had forgotten. Now a ticket has a channel only while it has failed.
- **The old import keeps its order,** so no deployed module changes.

From the call to the response's run, with a mock that takes 50 ms, on a small local cluster and a very busy machine; one run each:

| | in order, as before | alone |
| --- | --- | --- |
| One request | 105 to 112 ms | 101 to 116 ms |
| 300 from one group | 26.8 s | 1.8 s |
| One behind a request that gets 500 | 32.5 s | 104 ms |
| One behind a request that hangs | not run | 104 ms |

With a deadline of a second, the function had heard after 1.03 to 1.05 s, in four runs.

The price: `Retry-After` holds only its own request, and a group with many failed ones tries each by its own backoff.

## What it meets

| event | what happens | shown by |
| --- | --- | --- |
| A move or a takeover | The deadline is in the group's state. Giving up is the write that would have taken in the response, so the function hears one or the other, once. An attempt that the old owner had under way may still arrive | `deadlines pass amid moves and takeovers`; seeds from 21474836480 |
| A regional is out, or slow | The call to it ends at the deadline. An errand that lies there asks the group before it leaves, and is refused | `a request is given up at its deadline...`; the seeds |
| A wrong clock | A node that doesn't know the cluster's time gives up nothing | The seeds fail on one that is given up early |
| A deploy | The response is a message to the group, so it waits for a migration, and is kept if its method is gone | As for any response |
| A restore | Requests are held, and deadlines go on. So a function may be told 0 of one that succeeded in the lost history | `a deadline passes while a restore holds requests` |
| An import | A request is sent once, however often the archive is imported. That goes by the endpoint's channel | `TestAnImportSendsARequestOnceAndARestoreAgain` |
| Mixed versions | The import, and an endpoint with credentials, need version 8. An earlier regional would find no such endpoint, or send no token | The seeds send tickets once their upgrade is finished |
| A delete | It drops the requests to an endpoint at which one has failed. It waits for the others, or "tell our other systems, then erase" would lose its request | `stuck requests hold up neither...` |

A first attempt that hangs thus holds a delete for up to 10 s. Taking a slow one for stuck would drop a backlog to a service that is only slow.

## Tokens

`golang.org/x/oauth2` fetches them, and each regional keeps its own in memory. So there is nothing to move, back up or restore. Apple's are no OAuth, but they too expire, and signing one is ten lines.

The library's own cache wasn't used. It holds a lock during a fetch, so behind a token service that hangs every request would wait for its own turn to time out. Nor can it be told of a 401.
Refresh tokens were left out: a service that rotates them would lock out all regionals but one.
