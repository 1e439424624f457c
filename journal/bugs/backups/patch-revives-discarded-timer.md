# A patch brought back a discarded timer

**Found by** two independent testers (models).

**How it showed.** An operator dumped a group, discarded its failed payout, paid by hand, and patched a key. The timer was set again, and paid too.

**Cause.** A discard changed what `dump` shows, and left the version as it was.

**Fix.** Discarding a timer raises the version, so `--if-version` fails.

**Test.** `TestDiscardingATimerRaisesTheVersion`.

**Cost.** The feed has a change with no keys.
