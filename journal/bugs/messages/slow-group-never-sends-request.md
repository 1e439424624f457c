# A group that was slow to answer never sent its requests

**Found by** an independent tester (a model), reading [the fix for undone requests](paused-regional-sends-undone-request.md). That change caused it.

**How it showed.** In the simulator, with 270 ms added to every link, calls were answered but a request had no response.

**Cause.** A regional believed a group's word only if it came within a second of the question. That is meant to catch the regional's own stall. But the word takes two round trips.

**Fix.** After a late word the regional asks again, and allows that one 5 s.

**Test.** The story "a group's word takes over a second to reach its regional". With only the link between the two slowed, the old code passed.

**Cost.** Such a group is asked twice. A regional that stalls twice running may send on a word that is 5 s old.
