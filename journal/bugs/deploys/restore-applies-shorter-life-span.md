# A restore put idle groups under a shorter life span

**Found by** an independent tester (a model), working on the operator's tools.

**How it showed.** Groups were written under a span of 30 days, and a deploy cut it to 5 s. They stayed, as they should. After a restore all were deleted, with no write. So were groups from before any span, if the fourth release had taken the backup.

**Cause.** An import counted as a write under the current version. [The earlier fix](restore-gives-life-span-to-lasting-group.md) spared only groups with no span, and only in new archives.

**Fix.** An import counts under the version that wrote the archive. If that one has a migration, it may only have migrated the group, so the versions before it count too: back to the last with no span if the archive says that a life had begun, and otherwise all. A restore that lacks the writer's code begins no life.

**Test.** The story "idle groups are imported under a shorter life span, from new archives and old", which failed without the fix.

**Cost.** A flag in archives, at cluster version 7. In doubt a restored group ends late, or stays, until its next write.
