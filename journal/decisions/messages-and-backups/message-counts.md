# Forgetting a sender safely

## The problem
A receiver kept the number of each sender's last message for good, and a sender the same for each receiver. 26,000 senders with 500-byte names
made a group of 15 bytes export 13.6 MB. That number is what stops a message from running twice, and it guards against two things:
a sender that never heard the answer, which may retry after any time, and a late copy from a paused node, which the sender knows nothing of.

## Options
Only the last was built.

| option | against it |
| --- | --- |
| forget after a time | A sender that is held or cut off for longer runs its message twice |
| the sender says when it has heard | Late copies still run. And it costs every message a second call, though most groups have few peers |
| a handshake before a pair's first message | Safe, but every trade is a new pair, and would pay a round trip at each step |
| **ask the sender, then raise one horizon** | A message that was sent before the horizon's time needs a second attempt |

A receiver forgets a sender only when that has said it has heard the outcome. It keeps the highest number that it has forgotten, and bounces
any number up to that from a sender that it doesn't know. A late copy dies there. A true message is known not to have run, so its sender
tries again above the horizon, as after [any bounce](failed-messages.md). Numbers follow the clock, so the usual message is above the
horizon already. A wrong clock costs that one round trip and nothing else.

A group with 64 counts or fewer never forgets, so a player's groups stay idle. One with more forgets peers that were idle for 10 minutes,
or for 65 s if it has over 1,024. So it keeps 64 counts, or those of the last few minutes.

## Backups
I had not seen at first that [a backup](backup.md) needs the counts too: they show which of two groups was saved too early. One that is
forgotten while the backup runs hides a message that is then lost or doubled.

| option | against it |
| --- | --- |
| keep counts for longer than any backup | a day of a leaderboard's senders is no bound |
| a group that was exported lately refuses to be forgotten | a group born during the backup is never exported, and can pass an item on unseen |
| **the backup holds a five-minute lease in the root, and renews it** | counts pile up while backups run |

A node forgets only within 32 s of reading the root, and a count is idle for 65 s first. So the read began after the count last changed, and saw any
backup that the change matters to. A backup whose lease may have lapsed fails. The lease ends by the cluster's clock, which is the one thing here
that a clock minutes ahead could spoil.

Bounces also made the comparison stricter. A receiver may be ahead of its saved sender by one attempt at most, since it remembers only the last outcome.

## Measured
Six processes on one busy machine, with the delays of `localtest.SmallCity`. 26,000 groups with 500-byte names sent one message each to one group, in 21 s.

| after the last message | the receiver's export |
| --- | --- |
| at once | 13,588,118 bytes |
| 60 s | 13,125,516 |
| 121 s | 162 |

Then 2,000 of them sent again, and the total was exact. A queue of 300 messages between one pair took 10.7 to 11.1 ms a message, against 10.0 to 10.8 before
any of this, in three runs each on a machine too busy to tell them apart.
