# A deploy during a long or very busy cut drops a site's writes

**Open. Found by** the developer who fixed [the common case](deploy-drops-local-writes.md), of which this is what is left.

**How it shows.** New code writes a group during a cut. The cut then outlasts the group's request records, which is ten minutes, or a minute in a group with over 50,000. Or the site answers over 16,384 writes. Its sheet is dropped, and its sessions get `session_lost`.

**Cause.** The owner can no longer tell whether the new code has run one of the sheet's requests, which would then count twice.

**What we tried.** Saving the sheet all the same. The model shows a request that takes effect twice. Keeping records for as long as any site may be cut off would have no bound.

**Test.** `TestASheetOutlastsADeployInALongCut` is expected to fail.
