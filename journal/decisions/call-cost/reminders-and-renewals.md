# Reminders and renewals stay as they are

**Problem.** A city whose players make no calls took a quarter of the CPU of one at its usual load. We planned to have clients stop reminding entries of strict groups, and to renew all of an owner's copies in one message, for 6% together.

## Where the idle city's time goes

`perf` on `far-7-dense-2ms` with 23,100 players, unpaced: once at 3,500 calls/s and once at 35, both divided by 3,500. In µs:

| | idle | at the usual load |
| --- | --- | --- |
| all | 116 | 616 |
| sleeping and waking | 29 | 70 |
| reading clients: pings, arrivals, reminders, calls | 18 | 32 |
| approaches at their entry | 12 | 10 |
| frames, sent and received; idle, most are beats | 13 | 100 |
| ticks | 9 | 10 |
| handling all messages, renewals among them | 3 | 54 |

So the idle cost is not a share of the loaded one. Beats and wake-ups that an idle edge pays for alone are shared with calls at a busy one. What adds up is about 45 µs, or 7%.

In `commute` on 16 edges, counted for each call, clients sent 1.14 arrivals and 0.61 reminders. The entry merges reminders, and passed on only 0.23. Copies made 0.25 renewals.

## The options

| option | gain, by those figures | verdict |
| --- | --- | --- |
| One renewal for each owner | under 1%: they already share frames and confirmations | No. It would change the proof behind bounded reads |
| No reminders of strict groups | under 2%: the message still goes, for the player's sites | No. They tell an owner that the player is still there, which keeps [a gift from drawing its group away](../placement/turning-up.md), and they move a waverer's group once it has settled. A client also doesn't know the level of a group that it only follows |
| A short way for an approach at the group's own owner | about 1% | No: a second path through the node, for less than we can measure |

None was built. Our wrong guess was to read a run with no calls as a part of the run with calls.
