# A migration that renamed local keys failed for good

**Found by** an independent tester (a model), working on the fixes to cut-off sites.

**How it showed.** A group had 22,000 local keys, of 5.5 MB. A step that moved them to another prefix would have grown it to 9.1 MB, so every call got 422.

**Cause.** [Counting tombstones](tombstones-pass-group-limit.md) counted a migration's too, and only a stamped delete was spared the room for its own.

**Fix.** A delete with no stamp leaves a tombstone that isn't counted. No caller can make such deletes without first making room-taking puts.

**Test.** `TestADeleteWithNoStampLeavesATombstoneThatTakesNoRoom`.
