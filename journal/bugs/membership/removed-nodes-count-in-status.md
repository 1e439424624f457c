# `status` counted removed nodes

**Found by** an independent tester (a model).

With two of six nodes removed, it said "6 nodes own ...", and gave each a row. It printed the length of the list of members, which keeps removed names for good. They now have one line, and aren't counted.

**Test.** `TestRefusedAndRepeatedChangesOfStandingDoNothing`.
