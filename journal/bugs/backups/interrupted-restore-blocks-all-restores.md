# A restore that was interrupted and run again at once made later restores hang

**Found by** an independent tester (a model), trying to break fixes to restores.

**How it showed.** Ctrl-C in a restore's first tenth of a second, and an immediate rerun. That restore and later ones waited for a minute or more, until the entry node was restarted.

**Cause.** A restore begins by taking a setting, and then reads it back. If another had taken it meanwhile, it took it again. The first request's loop outlived its command, and the two took the setting from each other without end.

**Fix.** A request takes the setting once. If it then finds itself overtaken, it gets `conflict`.

**Test.** `TestTwoRestoresThatBeginTogetherBothGetAnAnswer`.

**Cost.** Of two restores that begin within a round trip, either may be the one that is refused.
