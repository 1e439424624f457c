# A test of an edge at its capacity failed by chance

**Found by** a developer (a model), after a change to the header had shifted the simulator's random numbers.

**How it showed.** `TestLanesOnThreadsKeepCallsInTimePastTheirCapacity` had 94.9% of calls in time before its flood, and demands 95%.

**Cause.** It judged one second of one seed, at the edge's very capacity. Over 24 seeds that share was 88.8 to 100% on e568804f, and below 95% in seven. With the change it was 91.2 to 100%, and below in two.

**Fix.** The test plays eight seeds. The 95% is for their mean, and its other demands hold for each.
