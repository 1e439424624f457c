# A replay that was a second behind said that lag made 1% late

**Found by** a developer (a model), in a study of crowds at 4ac7e012.

**How it showed.** In `park` the generator's median lag was a second, and it had refused itself 130,000 connections for lack of files. Neither failed the run, and the line "Generator" blamed lag for 1% of calls.

**Cause.** A miss is put down to lag only if the call would otherwise have been on time. A generator that is far behind sends its calls in bursts, so the nodes are late with them too, and nearly all count as queueing. In one run the median call took 39 s, and the progress line said 0.000%.

**Fix.** The run fails if over 1% of its calls, and over 5,000, left more than 30 ms late, or if one connection found no file. We left the cause as it was: to blame lag for every call that it touched would flatter the nodes.
The floor of 5,000 keeps one stall of a busy machine from failing a short run. [A crowd is played in parts](../../decisions/measuring/crowds-in-parts.md), so that such runs can pass.

**Test.** `TestARunThatMeasuredItsGeneratorFails`, in `internal/tools/replay/report`.
