# An older Go folder still swapped saves

**Found by** an independent tester (a model), working on [the fix for goroutines](goroutines-get-each-others-json.md).

**How it showed.** A folder of the fourth release was deployed again. Its goroutines called `Get` at once, and 3 guilds of 10 ended with a save under another key.

**Cause.** The fix of `Get` was in the SDK, of which a folder keeps its own copy.

**Fix.** At first the build laid a mended file over an older copy's. That [missed some folders and modules](old-go-subfolder-is-not-mended.md), and now the host keeps each goroutine's answer instead.

**Test.** `TestGoroutinesGetTheirOwnKeysWithAnOlderSDK`.

**Cost.** See that entry.
