# Goroutines of older modules still took each other's answers

**Found by** an independent tester (a model), trying to break [the fix for older folders](old-go-folder-still-swaps-saves.md).

**How it showed.** A function lay in a subfolder, and shared an older `sdk/` above it. Its goroutines called `Get`, and 8 calls of 10 failed with advice that didn't help. Worse, a module that was built by hand, or by the first release, got other goroutines' values with no error.

**Cause.** The build mended an SDK only at `./sdk`. And the host watched for mix-ups only in modules that seed their runtime.

**Fix.** The host keeps an answer for the goroutine that asked. Go has the running goroutine in a global of the module, so the host can read it, and sets an untaken answer aside when another goroutine calls. That needs no deploy, and the build no longer touches an SDK, wherever it lies.

It keeps up to 16 MiB so. It keeps no answer of JSON's, which may hold addresses that the collector has freed meanwhile. A goroutine that comes for an answer which wasn't kept fails the call. Today's SDK and JSON never do.

A Go module is known by the types of its eight globals. One whose globals a tool has rewritten is treated like any other language's.

**Test.** `TestGoroutinesGetTheirOwnKeysWithAnOlderSDK` yields before every take. Its module that is built by hand got wrong values before. `TestGoroutinesGetTheirOwnAnswers` has the two refusals.

**Cost.** One read of a global for each question and take, and a copy of each answer that is set aside. Not measured.
