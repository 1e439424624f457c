# Only new work is refused for room

## The problem

A group's unsent messages count in its 8 MiB, and leave only as other groups run them. A message's run was held to that limit as a client's call is. So groups that had filled up with messages for each other could never drain.

## The design

| run | is judged by |
| --- | --- |
| a client's call | all of the group's bytes, as before |
| a message, a migration, or a timer that sends nothing | its values and timers |
| a timer that sends | those and its mail |

That alone would let a hub grow without end behind a receiver that is out. So a group with over 8 MiB of mail puts off a message whose run sends, unless its sender is as large, in whole MiB. A message names that size from cluster version 7.
This is backpressure by gradient. The fullest group of a ring can always send, which gives it room to take the next. Behind a receiver that is out, a group passes its fullest sender by about 1 MiB at most. To be put off is no failure, so it changes no order. A group's [own messages](../../bugs/messages/own-messages-outrun-receivers.md) wait for its mail to others.

Messages that breed still grow a ring. A run that breeds fails if it would take its group past 32 MiB of mail, and any other past 40. `tagalong failed` says so. Before version 7 that is the only bound.

The owner counts a group's mail when it first passes the limit, and follows each write from then on. Nothing is stored, and other groups pay one comparison.

## Not chosen

None of these was built.

- A reserve for messages, or a higher limit: a longer cut fills that too.
- Raising a group's bound whenever its own message is refused: senders outside the ring would use that room up.
- A stored count: every send would write it, and old groups would need the scan anyway.

## What to watch

- A message that is put off is sent again at its sender's next wake, a second later.
- While a group is over 8 MiB, clients' writes that grow it are refused.
- A ring whose backlog grows over fourfold as it runs can still meet the 32 MiB at every group. It then needs a deploy that sends less, or a discard.
