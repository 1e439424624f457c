# Short-lived request records refused late calls, and lost local writes

**Fixed. Found by** a tester, who ran one script against the last release and against [records that lived 68 s](../../decisions/storage/short-lived-records.md).

**How it showed.** Edges were cut off for 145 s, while others wrote five times a second to the same groups. The release refused none of these.

| the call | with 68 s |
| --- | --- |
| A `local` write that the Go client sent again, 70 s after its site had been wiped | 410, and the write was gone |
| The Go client's call with a timeout of five minutes, begun during the cut | 410 with `applied: "unknown"`, though it had never run |
| A first attempt by HTTP, from a clock that was 140 s slow | the same |
| A `local` write that was merged on healing, or sent to another site during the cut | applied once |

**Cause.** A group can't tell a forgotten ID from one that it has never seen, so the life of its records also bounds how late a *first* attempt may come. The 60 s of the promise are about repeats.
A site's stream pins the horizon, but it is sealed when the site's disk is retired, which is just when that site's clients need the pin. So the release too lost such a write, after a cut of ten minutes.

| option | verdict |
| --- | --- |
| Clients mint a new ID after a 410 | Safe only if no attempt is in doubt, and a tunnel usually leaves one |
| Keep four bytes of each forgotten ID for ten minutes, and run an ID that matches none | It would keep most of the gain, by estimate. But it is a new format, and at-most-once would rest on it, through fences and imports too. Not built |
| **Ten minutes again, up to 50,000 records** | Copies for new seats and sites are as large as in the release. Replicas that lag [no longer get copies](../../decisions/consensus/catching-up.md), and records still go in batches |

A group with under 50,000 records now also forgets nothing for ten minutes after it has sealed a lost site's stream. One with more still refuses such a write after 68 s, as the release did.

**Cost.** `commute --size lanternfield --players 5200 --rate 800 --duration 540s --seed 4471` on `far-6-dense-2ms`. One run each, side by side on four cores, with 0.3% stolen.
It ends before the longer life forgets anything.

| life | on time | nodes, µs a call | copied, MB | all links, MB | largest edge, MiB |
| --- | --- | --- | --- | --- | --- |
| 68 s | 99.10% | 914 | 14.9 | 591 | 475 |
| ten minutes | 98.96% | 919 | 23.9 | 593 | 539 |

**Tests.** `TestABusyGroupRunsAFirstAttemptWhoseIDIsMinutesOld`, `TestALocalWriteCanBeSentAgainLongAfterItsSiteIsLost`.
