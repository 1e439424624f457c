# A deploy during a long or very busy cut drops a site's writes

**Fixed for players' writes, and open for servers'. Found by** the developer who fixed [the common case](deploy-drops-local-writes.md), of which this is what is left.

**How it shows.** New code writes a group during a cut. The cut then outlasts the group's request records, which is ten minutes, or a minute in a group with over 50,000. Or the site answers over 16,384 writes. Its sheet is dropped, and its sessions get `session_lost`.

**Cause.** The owner can no longer tell whether the new code has run one of the sheet's requests, which would then count twice.

**Fix.** A player's portable write has one key under any code, so it needn't tell. See [the decision](../../decisions/bounded-and-causal/what-a-sheet-rests-on.md).

**What is left.** A sheet that a server has written to, since new code may give its request another key. And a players' sheet, if the new code has refused any player's call of one of its methods or run it as no site could, or if a write from before the deploy has been settled by its age.

**Why.** The owner must then tell whether two sets of IDs meet, the sheet's and those that the new code has decided. Both grow for as long as the cut lasts, and no summary of a bounded size can tell that. So one side must keep all, or stop:

| way | against it |
| --- | --- |
| Save the sheet all the same | The model shows a request that takes effect twice |
| Keep records while any site may be cut off | With 2% of edges out, that is for good |
| Have the deploy wait for the sites | The same |
| Have a site take servers' writes only for some minutes, and keep the records of those minutes | It keeps the promise, by refusing what a site is there to take. Not built |
| Keep each call's argument on the sheet, and run it under the other code at the merge | It would cover the sheets that have a list. Not built |

**Tests.** The stories in `sheets/players.go`, with their mutants. `TestAServersSheetOutlastsADeployInALongCut` is expected to fail.
