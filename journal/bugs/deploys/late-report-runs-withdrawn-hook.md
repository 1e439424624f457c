# A late report of a read ran a withdrawn hook

**Found by** an independent tester (a model), working on recent fixes. No release had it: [an earlier fix](call-at-cut-off-site-owes-no-migration.md) caused it.

**How it showed.** In three ways, each as a cut-off node came back.

- A group had been read there under a good hook. It also got a later, bad one that had come and gone with no call.
- A bad hook had wiped a group, and `import --unsure keep` had repaired it. The hook wiped it again.
- A failing hook had been dropped, and the group worked. Now every call got 422, at the strict level too.

**Cause.** The node reported the calls that it had answered by old code, and the owner stored a postponement. That owed every hook since, knew of no import, and outlasted a failure.

**Fix.** The earlier fix is undone. Nodes neither log their calls nor report them.

**Test.** The stories "a cut-off site is read under a bad hook, which is dropped" and "a cut-off owner is read under a bad hook, which is dropped". Both failed without the fix.

**Cost.** The earlier bug is open again. It leaves keys in their old form, which a deploy can mend.
