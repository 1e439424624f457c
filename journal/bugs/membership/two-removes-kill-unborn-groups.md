# Two removals ended groups whose first call had timed out

A second independent tester (a model) found [the same bug](drain-overlooks-unborn-groups.md), and showed that removals one after the other were enough: 115 of 600 names were ended. That entry has the cause, the fix and the tests.
