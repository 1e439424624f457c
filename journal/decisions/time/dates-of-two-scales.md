# An ID orders a put, and the cluster's time measures it

## The problem

A portable put's lifetime ran from its ID's date, so that all its runs stored one end. But that date may be by another clock than the cluster's.
After a power cut of a minute a key of 5 s [lasted 66](../../bugs/time/lag-stretches-local-lifetimes.md), and by a clock that was a minute slow one of 30 s [was never seen](../../bugs/time/clocks-set-back-end-local-keys.md).

## The options

| option | against it |
| --- | --- |
| Refuse an ID that is ahead of a time that lags | It refuses a right clock, for up to 17 hours |
| Refuse an old ID with `stale_id` | It refuses a repeat after an outage of a few seconds. That code has so far meant that a later write has the key, and checkers rely on that |
| Always count from the node's time | Every put would again [wait for a peer](no-peer-for-a-portable-write.md), and a site in doubt could take none |
| **Count from the ID, but within 2 s of the cluster's time where the ID may be by another clock** | Two runs may differ |

We took the last. An ID within 2 s of the node's time costs nothing more. A put whose ID is far off already waited for a peer's word.

Two runs differ only if a site and the owner both run a put. The earlier end then stands, in a merge and in a second run, so a key that a session has seen end doesn't come back.
Whether a put is portable still goes by its ID alone, and a brief one still ends before its stamp can be forgotten.

## What it gives

On real nodes, the key of 5 s lasts 7 after the power cut, and the key of 30 s is there.
