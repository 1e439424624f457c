# The repeat of an applied write said "not applied"

**Found by** an independent tester (a model), working on the clients.

**How it showed.** A grant ran, and its answer was lost. The program repeated it under its ID with no network, and got `applied: "no"`.

**Cause.** The clients doubted a caller's ID only while its first call was still being settled.

**Fix.** A call under the caller's own ID can't know of earlier attempts, which may be another client's and still on their way. So each of its errors says `unknown`, except `conflict`. That doubt is kept apart from the call's own attempts, or every such refusal would have to be settled.

**Test.** `TestARepeatIsNeverSaidNotToBeApplied`, and "a repeat is never said not to be applied" in TypeScript.

Believing the function's refusal was the other choice. But an earlier attempt that waits at a paused entry may run after it.

**Cost.** A program that gives every call an ID of its own gets `unknown` for a function's refusal too. That refusal means that the write had not run by then.
