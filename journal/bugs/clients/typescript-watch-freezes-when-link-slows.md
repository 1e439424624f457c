# A TypeScript watch froze when its link slowed

**Found by** an independent tester (a model), trying to break [a fix for changes of address](typescript-large-watch-misses-address-change.md), which had caused it.

**How it showed.** A client with two entries watched 200 KB, and its link fell to 20 KB/s. It got nothing for up to a minute, and dialled about 50 times.

**Cause.** Each result was allowed twice the time that the first had taken, on the link as it was then.

**Fix.** That change was undone before any release, and its bug was fixed in another way.

**Test.** "carries a watch's long result, though the one before came at once" in TypeScript.
