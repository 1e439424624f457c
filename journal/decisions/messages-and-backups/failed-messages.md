# A failed message stays with its sender

## The problem
A message or a timer whose method failed was used up. A typo that was live for 8 s left a payer 40 coins poorer and the payee with none,
and nothing showed it. A full receiver, a misspelt method and a box with less memory did the same.

## Where to keep it
Only the second was built. The choice was by reasoning, since the first can't cover every cause.

| option | against it |
| --- | --- |
| the receiver takes the message, and keeps it if the method fails | There may be no receiver: its function is missing, or it was deleted. A full one has no room. So the sender must keep some in any case, and that is two mechanisms |
| **the sender keeps it** | A late copy of a failed attempt could still run, after the message was sent again or discarded |

The objection to the second is met by one rule: **a number has one outcome for good.** The receiver commits that an attempt ran, or that it
*bounced*, before it answers. A retry takes a new number. Once a sender has heard a bounce the message is its own again, so to retry,
set aside and discard are all local writes. A failure costs the receiver one small write.

A function that doesn't exist can't commit a bounce, so the sender does that alone. Its former owner might then find the function deployed,
and post the same attempt. So an owner sees the function first, and confirms afterwards that it is still the owner. The confirmation rides on
the write that made the message.

## Order
| option | an 8 s bad deploy | one message that can never run |
| --- | --- | --- |
| later messages wait for ever | in order | stops the pair until an operator acts |
| later messages pass at once | a `close` can pass the `credit` that failed | stops nothing |
| **they wait through eight retries (32 s), and then pass** | in order | delays the pair once |

A longer bad deploy keeps the order too, among the messages that it breaks. They are retried from the first, and an attempt that passes a failed
one names the version that it failed under. A receiver with another version bounces it, and the sender starts from the first again.
Without that, the simulator has a new message overtake in the moment between the rollback and the sender's hearing of it.

Behind other failed messages the wait counts from the sending, or a steady stream of bad ones would add 32 s each. Retries that change nothing
take turns with new messages, or a round of thousands would hold those up for minutes.

## A refusal means "not now"
The platform can't tell a deliberate refusal from a bad deploy that returns an error, and a payment is lost either way if it guesses wrong.
So every failure is retried, every five minutes at the least, with no last attempt. A method says no for good by succeeding, and sending
a message back. The price is that a function which used a refusal to drop a message now collects them, and must change.

## Arriving unaided
A group that waits five minutes for a retry is asleep, and a deploy must not wake every group. So each node lists the groups that it owns and that
keep failures, on its disk. That list gives the metric and `tagalong failed`, and is walked after a deploy. I rejected polling by each group:
after a bad deploy there may be a million, and each wake is a replicated write.

Failed messages count in their sender's 8 MiB. Past 2 MiB for one receiver, a call that sends it another is refused, so the rest has room.

## What I got wrong
- I first measured the wait in time alone. Nine seeds of 4,000 paused every node just after one refusal, and the second refusal let later messages
  pass. The wait now takes eight attempts as well, which neither an outage nor a clock can use up.
- The first backoff was 500 ms. In one seed of 12,000, a queue in which every sixth message was refused once or twice took over 20 s to drain.
  It is 125 ms now.
- A retry planned while the clocks were ahead would have waited for them. A node whose time goes back now plans its groups' retries anew.
- I put the count of failures in the header, which made a replica 520 bytes, past its size class. The header has a flag, and a key has the count.

## Skipped ticks
A repeating timer's call is told how many ticks it stands for besides its own. Ticks that come due during a slow run can't be told to that run,
so the timer carries them to the next. The simulator demands that calls and skipped ticks add up to the periods that have passed.
