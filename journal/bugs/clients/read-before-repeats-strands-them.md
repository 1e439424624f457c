# A read before its repeats stranded a player's writes at a cut-off site

**Found by** an independent tester (a model), trying to break the fix of [second-restart-strands-repeats](second-restart-strands-repeats.md).

**How it showed.** An app restarted at a cut-off site, read the group, and repeated its unsaved writes. In the next cell they got `session_behind`. If the site lost its disk, the first got `session_lost`, and was lost unless the app tried again.

**Cause.** The read had seen the site's runs of those writes. The first repeat was kept with the session that it carried, so it depended on itself.

**Fix.** The first write is handed over with tokens of its own, as the others are, and is kept with those.

**Tests.** The conformance story "a repeat depends on no read that has seen its first run", and `TestARepeatDependsOnNoReadThatCameAfterItsFirstRun`.

**Cost.** None.
