# A full outbox stops a group that goes back

**Open. Found by** an independent tester (a model), trying to break `accept-loss`. `recover` runs the same code, but was not tried.

**How it shows.** A group is filled with waiting messages, within its limit of 8 MiB. Then the loss is accepted.

| messages | afterwards |
| --- | --- |
| 8,000 or 15,000 | The group has 9.6 or 10.8 MB, so a put of two bytes gets 422 |
| 175,000 small ones | The group grows to 36 MB. Each node that wins its election is stuck for 8 s or more, with its other groups, and so loses the lead again. The group gave 503 for all the 220 s that it was watched |

After a plain restart the same groups answer in 0.1 s.

**Cause.** A group that goes back [keeps its messages as "may have run"](recovery-swallows-failed-message.md). `doubtMessages` does that by rewriting every one in the opening write, each with its own copy of a long cause.

**What a fix needs.** None of these has been built.

- A shorter cause would only move the limit, and the write would have as many changes.
- Slices, as a [retry](../messages/retry-of-many-timers-stops-group.md) has, are not safe alone. What is left of a retry is only in its owner's memory, which does no harm if it is lost. Here the next owner would send the messages that were left, and they could vanish or run twice. So the state must say which are still to be doubted, and sending, retries and archives must heed that.
- A mark on each channel, up to which its messages are in doubt, would say so and add no bytes to them. It changes a stored format, and a group that sends to very many others would still need slices.

**Tests.** `TestAFullOutboxGoesBackInASmallWrite` and `TestAFullOutboxGoesBackWithinItsGroupsLimit` are expected to fail.
