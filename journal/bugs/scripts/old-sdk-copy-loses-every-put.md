# A script with an old copy of the SDK lost every key that it put

**Found by** an independent tester (a model), working on upgrades.

**How it showed.** A folder of the third release imported `./sdk/tagalong`, and not `"tagalong"`. Once it was deployed again, each `put` succeeded and erased its key.

**Cause.** The build replaced only the name `tagalong`, so the folder's old SDK ran on the new runtime. It passed zero for "no end", which the runtime now read as a lifetime of zero.

**Fix.** A scaffold's copy stands for the built-in SDK, by whatever path it is imported. Any other copy, as in a package or a ready-made bundle, fails when it calls the host, which the built-in SDK has withdrawn by then. So the deploy is refused, with the cause. A module that the fourth release built from such a folder must be built again.

**Test.** `TestAScriptRunsOnNoOtherCopyOfTheSDK`.

**Cost.** A bundle of one's own must leave `tagalong` out, even if its copy is current.

**What the first fix broke.** It withdrew the host by a getter that failed, so a script that only looked through its globals failed too. `TestAScriptMayLookThroughItsGlobals` covers that.
