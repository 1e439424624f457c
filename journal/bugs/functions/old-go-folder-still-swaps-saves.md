# An older Go folder still swapped saves

**Found by** an independent tester (a model), working on [the fix for goroutines](goroutines-get-each-others-json.md).

**How it showed.** A folder of the fourth release was deployed again. Its goroutines called `Get` at once, and 3 guilds of 10 ended with a save under another key.

**Cause.** The fix of `Get` was in the SDK, of which a folder keeps its own copy.

**Fix.** The build lays a mended file over an older copy's, in which the goroutine is pinned until it has taken its answer. That needs the patched runtime, so Go 1.24 to 1.26. In any other module that seeds its runtime, as `deploy` has had it do since the second release, the host fails a call that takes one answer twice after leaving another. A module that is built by hand needs this release's SDK.

**Test.** `TestGoroutinesGetTheirOwnKeysWithAnOlderSDK`.

**Cost.** A pin for each answer that is allocated; not measured.
