# A read before its repeats strands a player's writes at a cut-off site

**Open. Found by** an independent tester (a model), trying to break the fix of [second-restart-strands-repeats](second-restart-strands-repeats.md).

**How it shows.** An app restarts at a cut-off site, reads the group, and repeats its unsaved writes. In the next cell they get `session_behind`. If the site loses its disk, the first gets `session_lost`, and is lost unless the app tries again.

**Cause.** The read has seen the site's runs of those writes. The first repeat is kept with the session that it carried, so it depends on itself.

**Not fixed.** It could be kept with the session that was handed over. That has not been built.

**Test.** `TestARepeatDependsOnNoReadThatCameAfterItsFirstRun` is expected to fail.
