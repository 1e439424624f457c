# A second restore emptied a group that the first had kept

**Found by** a review of [the record of kept functions](late-interrupted-restore-empties-live-function.md), and reproduced by a developer (a model).

**How it showed.** `restore --overwrite` emptied one linked group of a function that its backup lacked, and kept another. That one then sent a message to a restored group. A second run emptied it unasked, and no backup held it.

**Cause.** A function was recorded as kept only if none of its groups was linked.

**Fix.** It is recorded if any of its groups is kept.

**What failed.** That alone made the rerun after a failure ask about the very groups that the first run had failed to empty. So the record names those, up to 8 KiB of names, and the next run may empty them.

**Tests.** `TestASecondRestoreAsksAboutAFunctionThatTheFirstKeptInPart` in `e2e`, and `TestARestoreFollowsLinksThroughDeletedGroupsAndAfterAFailure` for the rerun.

**Cost.** A later restore asks for `--linked` more often, as does a rerun after hundreds of linked groups have failed.
