# Keeping a client's writes in order across a cut

A cut-off site takes only *portable* writes: blind puts and deletes of declared keys, each stamped with its request ID. It keeps the latest of each key on a *sheet*, which the owner later takes in one commit.
The first design let a write that its client had given up land after that client's next one. We wanted a rule against that, under which a player still goes on when an update is lost just as the cut begins.

We compared rules on [a model](../../../experiments/sheet-model/README.md) that tries every order of events in small scenes. Below, a client writes w1 and then w2, and A is a cut-off site. Steps are those of the shortest path to a fault.

## What to do with a write that was given up

| option | what goes wrong | steps |
| --- | --- | --- |
| Nothing | w1 arrives after w2 | 5 |
| The owner fences it off, as in a strict group | The fence doesn't reach A, which takes w2 and then w1 | 6 |
| A site refuses whatever follows it | One lost update stops a player for the whole cut | 3 |
| A site passes over any such write | A `cas` reaches the owner late, and replaces w2 | 6 |
| **Run it first if it is portable. Otherwise only the owner may settle it, by a fence** | Nothing | |

All runs of a portable write have one stamp, so once it has run, no other run changes anything. The client must take the token of that answer, or it may send w2 to a site that lacks w1.

## Writes of several keys

A given-up write may find that only some of its keys have higher stamps.

| option | what goes wrong | steps |
| --- | --- | --- |
| Change nothing | An attempt on A's sheet later sets the other key, after w2 | 9 |
| Set the keys that it wins | Half of the write shows, beside a value that it should have replaced | 6 |
| **Only a write of one key is portable** | Nothing | |

## Deploys and expired IDs

Stamps stop repeats only while a request writes the same key, and new code may write another. A deploy therefore begins an *era*.

| option | what goes wrong | steps |
| --- | --- | --- |
| Rely on the request records that a sheet brings | A sheet keeps only each key's last. A late attempt of an earlier one runs under the new code | 7 |
| Take a given-up write as settled once its ID has expired | It may still reach a sheet, or be on one | 7 |
| Always run it | It may have run in the era before | 6 |
| **Keep two numbers** | Nothing | |

The first number is the highest ID that any sheet has answered. When an era begins, IDs up to it expire unless they are recorded. The second is the era's *mark*, the highest ID known at its start.
Sites take no ID up to the mark, and the owner runs an expired, given-up write only above it. With these two, neither sites nor sheets need request records to be safe.

## When a session ends

A client may lose its session, or give it up to get away from a cut-off site. Its open write must not run then, since what it depended on may be gone (5 steps). Nor may the client just forget it, or a `cas` lands late (5 steps).
So it calls the write off. The owner fences it. A site only checks that it is portable, and lets the client go on if so.

## The promise

While a session lasts, its writes take effect in the order that they were started, for every reader. After it ends, those of its portable writes that weren't saved may show after the client's later writes to other keys.
No rule can prevent that: if A has answered w1, and the client then saves w2 elsewhere, only waiting for A or dropping w1 would order them.

Such a write doesn't replace a later one, with one exception. If a deploy makes a server's blind write read its key, a delayed attempt runs at the owner and is stamped above what it finds (7 steps). A player's write of its own key is never raised in that way. That exception [has since gone](../../bugs/causal/late-attempt-replaces-later-write.md), and sheets [now pass most deploys](sheets-across-deploys.md).

## Figures

With the chosen rules, no scene has a fault. The model searched 28 scenes to the end, with 23 million states in all, and seven more to 12 million states each, or 12 to 16 steps. It noticed each of 40 broken rules and rejected options within 10 steps.
Scenes have at most three calls and two sites, and no client sends a write while another of its own is open.

## Wrong guesses

- We first meant each write to carry its client's given-up calls, for the owner to fence and for a site to compare with the new write's keys. That needed a new field, and fails at the owner.
- We thought that a given-up write which a site finds stale needs no trace. After a deploy its late attempt wrote another key (10 steps), so the sheet notes its ID.
- The first design stopped a restarted site from adding to its sheet. A new name is enough. But the site's copy must be as durable as the sheet, or a write shows without its cause (6 steps).
