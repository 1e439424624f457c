# A full outbox stops a group that goes back

**Found by** an independent tester (a model), trying to break `accept-loss`. `recover` ran the same code. It is fixed, and no release had it.

**How it shows.** A group is filled with waiting messages, within its limit of 8 MiB. Then the loss is accepted.

| messages | afterwards |
| --- | --- |
| 8,000 or 15,000 | The group has 9.6 or 10.8 MB, so a put of two bytes gets 422 |
| 175,000 small ones | The group grows to 36 MB. Each node that wins its election is stuck for 8 s or more, with its other groups, and so loses the lead again. The group gave 503 for all the 220 s that it was watched |

After a plain restart the same groups answer in 0.1 s.

**Cause.** A group that goes back [keeps its messages as "may have run"](recovery-swallows-failed-message.md). `doubtMessages` did that by rewriting every one in the opening write, each with its own copy of a long cause.

**Fix.** The opening write doubts 512 messages at most. If more are left, the group is `Importing`, and a key says where to go on. That state already has what the slices need: any owner goes on with it, and no call, message, timer or export sees the group meanwhile. Its feed reports the end as an import.
An import that is under way ends first, so its messages are now doubted too.

A doubted message stores no cause, since that is the same for all. It still grows by 12 bytes, which the limit on a group's size leaves out.

With 220,740 small messages in a full group, on real processes and busy cores, a put was saved 5.4 s after the start. Before, none was in 90 s.

**Not chosen.**

- Slices that only the owner remembers, as a [retry](../messages/retry-of-many-timers-stops-group.md) has. The next owner would send the messages that were left.
- A mark on each channel, up to which its messages are in doubt. Sending, retries, lists and archives would each have to heed it, and a group with very many receivers would still need slices.

**Tests.** `TestAFullOutboxGoesBackInSmallWritesAndWithinItsGroupsLimit`, `TestAGroupThatGoesBackAmidAnImportDoubtsItsMessagesToo`, and the two stories "with a full outbox".
