# Hung endpoints used up the regionals' open files

**Found by** an independent tester (a model), working on sizes and limits.

**How it showed.** Under `ulimit -n 1024`, five endpoints stopped answering. The regionals' stores could open no file, and they exited.

**Cause.** Connections were bounded for each endpoint, but not in all, and not by that limit.

**Fix.** Package `openfiles` shares the limit out, and endpoints get an eighth, counted from the dial to the close. Half of that may be in exchanges. An endpoint's share shrinks as the rest fills. Past it a request isn't sent, which is no failure: its group's next wake tries again.

**Test.** `TestHungEndpointsKeepToTheSendersFilesAndLeaveSome`.

**Cost.** At a limit of 1,024 a regional has about 20 requests under way to one endpoint, and an eighth of its files left for peers, where it had a quarter. The packaged unit's limit is far higher.
