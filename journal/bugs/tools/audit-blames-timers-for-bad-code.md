# The audit takes its own bad code for timers that have stopped

**Found by** two testers (models), who ran the audit's `books` with `-race` on a machine with seven to eleven times the work that it had cores for. The second saw it in one run of three.

**How it showed.** All four ledgers' repeating timers stood still for minutes, while their groups answered.

**Cause.** The audit deploys code whose timers fail, and rolls back to a version whose number it works out. An earlier deploy had been given up, so there was no such version, and the bad code stayed.
`tagalong failed` listed the timer, with 1,919 attempts. After a deploy of sound code it ran within seconds, and its count of ticks was exact.

**Fix.** If a rollback fails, the audit deploys sound code. A ledger that doesn't answer is reported as that, and a timer that stands is shown with its failures.

That run also lasted over ten minutes, which showed [another fault](checkers-call-ended-positions-lost.md).
