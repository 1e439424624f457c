# A very busy group refuses a local write that is sent again

**Open. Found by** a tester, as what [the fix for short-lived records](../serving/short-lived-records-refuse-late-calls.md) left. The third release has it too.

**How it shows.** A cut-off site takes a `local` write, and then loses its disk. The client hears `session_lost` some time later, and sends the write again under its old ID.
If the group has over 50,000 request records, which takes about 85 writes a second, it may answer 410 `request_expired`. The write is then gone.

**Cause.** A group can't tell a forgotten ID from one that it has never seen. So once it has sealed a lost site's stream, it forgets nothing for ten minutes.
But one with over 50,000 records waits only 8.5 s, and then forgets its oldest, down to that number or to an age of 68 s.

| option | verdict |
| --- | --- |
| Wait ten minutes whatever the count | Not built. A hot group would reach its limit on records, and refuse all writes |
| Wait up to the 200,000 records that an absent site may pin | Not built. It would narrow the bug to busier groups |
| Keep a digest of each forgotten ID | Not built. It is a new format, on which at-most-once would rest |

**Test.** `TestAVeryBusyGroupTakesALocalWriteThatIsSentAgain` is expected to fail. It plays the group's state alone, with no cluster.
