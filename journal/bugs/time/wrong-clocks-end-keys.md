# Wrong clocks on most regionals removed keys for good

**Fixed** ([the fifth fix](#the-fifth-fix)). Found by the project's own earlier work, which [stated it](../../decisions/bounded-and-causal/wrong-clocks.md).

**How it showed.** Two of three regionals go three hours ahead. Every node follows their median. It removes the keys that would end in those hours, lets writes find them absent, and rings timers.

**Cause.** None of that can be undone, and it went by the majority alone.

**Fix.** Three rules.

| when | rule |
| --- | --- |
| Most regionals' clocks are 10 s or more ahead of the time that the regionals have agreed on, and one still shows it | The time goes by that one, so nothing ends early. A node that restarts learns the agreed time from the others |
| All have jumped | The time follows. The keys that it jumps over are hidden but stay on the disk, for no longer than they still had to live, or a day, and are back once the time is put right. The evidence is an edge's clock that is still behind, or the node's own monotonic clock |
| A node has just started | It runs no call until a regional has confirmed its clock, for 2 s at most. An owner that booted with its clock ahead let a write find a live key absent: one wrong clock was enough |

A jump back to the time that the regionals left earlier is followed at once. Otherwise one clock that is always slow, joined by a second for a moment, would keep the cluster in the past.

**Wrong guesses.** The first fix only spared keys, and only on another clock's dissent. It argued that a jump of every clock looks like a power cut, which is true only of a node that has restarted. Its first try did use the monotonic clock, and was dropped because nine seeds of 1,000 then had a key linger. But those seeds put slow clocks right, which no node can tell from the fault, so their check demanded the loss. It now lets an ended key stay unseen only in a run where two regionals' clocks were slow, and demands its removal once that much time has passed.

**Tests.** The stories in `leaps_test.go`, and their four mutants.

**What we took to have no fix.** Take two runs in which every regional's clock jumps three hours ahead of its monotonic one. In the first they have gone wrong. In the second they were slow and are now right, or the machines have slept. Every node sees the same in both, and the second may go on for ever. There a call must find a ten-minute key absent and a timer must ring, so they do in the first too; and a write that has been answered on that footing stands. To refuse or hold those calls until the keys' ends by the monotonic clock would stop the second cluster for up to the length of the jump. `TestNothingEndsEarlyWhileEveryClockIsAhead` was left failing.

Nothing is spared at a node that restarts into such a jump, which is then a power cut for all it knows; nor is a key whose end the wrong clock reaches later. To spare those would keep every ended key for hours after each true correction, in its group's 8 MiB. `TestAKeyOutlivesARestartWhileEveryClockIsAhead` was left failing too.

**Cost.** A cluster whose time was slow from its start stays so until every running regional's clock is right, or the last slow one has been silent for a minute; the log names it. After a jump that is followed, a pause of a machine included, spared keys count in their group's size and cost it a write every 10 s. A key that calls have seen as ended is back if the clocks go back. A restarted node's first calls wait a round trip.

## The second fix

The proof above was too narrow: a cluster can also go on by its old time. [It now does](../../decisions/bounded-and-causal/cluster-time.md), and the three rules and the spared keys are gone.
The stories "most regionals' clocks, or all clocks, jump" and "every node but … restarts into a jump" hold what the two expected failures showed.

**What we next took to have no fix.** Every node stops, and most regionals start with their clocks three hours ahead. Or every node stops for three hours. The disks and the clocks are the same in both runs, and in the second a ten-minute key must be gone.
The same holds if the regionals that restart can hear no regional, and no two edges, that kept running: one edge may be lying. To wait for an operator after each long stop would leave the usual power cut with the wrong time.
`TestAKeyOutlivesARestartOfEveryNodeIntoClocksThatAreAhead` was left failing.

## The third fix

The cluster needn't choose between those two runs: it can refuse what needs the time until an operator has. By [the rule for dates](../../decisions/time/a-time-that-others-bear-out.md) it now does, if the clocks say that the stop took over ten minutes. Cut-off nodes no longer guess.
The story "every node restarts into clocks that are hours ahead" and `TestWrongClocks` hold that. The cost is a command after each long stop of every node.

## The fourth fix

Clocks that were under ten minutes ahead were still believed. But a regional often knows better (`JudgeClock`):

| when | the evidence |
| --- | --- |
| Only its process has restarted | The machine's uptime has counted the cluster's time on |
| Its clock was over 2 s ahead before the stop | It has stored that with its floor |

Such a clock has no vote until it is set back, and the regional tells the others so (version 7). If too few are left, the cluster waits for right clocks or an operator.
The stories "every process restarts into clocks that are minutes ahead" and "the power is cut while the clocks are minutes ahead" hold that, each with a mutant. On real processes, a restart of all into clocks 400 s ahead used to end a key of 280 s. It now gives 503, and the key is there once the clocks are right.

**What was still open.** Every machine boots, and most regionals' clocks, which were right 5 s before the stop, come back nine minutes ahead. Or the power is out for nine minutes. Disks, clocks and uptimes are the same in both runs.
To end a key of five minutes loses it in the first, and to show it is a wrong answer in the second. So only a refusal is safe, and it would follow every power cut of all nodes.
We tried that, with 3 s in place of the ten minutes. After a cut of 30 s, with every clock right, calls that needed the time were refused until an operator came.

A refusal that ended by itself would have to last until the key had ended in both runs. So each key and timer from before an ordinary cut would stop its group, around its end, for up to the length of that cut.
Other clocks can't decide. Edges' right clocks in the first run read just as clocks with no battery do in the second, and the callers' may be ahead too. A timer has no caller at all.

We also tried believing a stop of only about 10 s, in the simulator, with one take of each story. That ends the bug in its test, but three stories of power cuts fail, at least one by waiting for an operator.
These are failed attempts, and no proof that a fix can't exist: a refusal is safe, and a power cut of every node is far more than a few edges out.

`TestAKeyOutlivesARestartOfEveryNodeIntoClocksThatAreMinutesAhead` was left failing.

## The fifth fix

It is no wrong answer to show that key: a key may end late. So the cluster [goes on from its stored time](../../decisions/time/going-on-after-a-power-cut.md), and catches up slowly (version 8).
The story "every machine boots into clocks that are minutes ahead" has taken that test's place. It also demands that the key lasts until its last two seconds.
