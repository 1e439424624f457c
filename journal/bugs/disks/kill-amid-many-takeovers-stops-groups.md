# A kill amid hundreds of takeovers stopped groups beside an outage

**Found by** an independent tester (a model), working on the core and the disk.

**How it showed.** An edge died, and 680 of its players called its standby, whose process was killed just then. After the restart 20 of 20 idle groups got `no_quorum`.

**Cause.** A promise left before its sync even if [the log in memory](kill-amid-takeovers-stops-groups.md) had no room for it. That voided the whole watermark.

**Fix.** Each lane takes room in its part of the page before it promises early. With none left, the promise waits for its sync.

**Test.** The story "a process is killed amid more takeovers than its log of promises holds", with its mutant. On real processes the bug needs rare timing, so their passing shows little.

**Cost.** Past 16 KB of promises for one sync, shared among the lanes, a takeover waits for one more sync.
