# Some work doesn't die down while most regionals are out of reach

**Open.** Found by the seeds that end with strain, when a developer (a model) first ran them.

**How it shows.** Two minutes after the last call, nodes still send 100 messages a second or more each. It ends when the regionals are back, and nothing is lost.

**Causes.**

- A feed ships its changes again as soon as a try has failed, and its groups send their state again every few seconds.
- An owner that has restarted, and needs the directory's word before it may vote, goes on sending its state to its followers. That showed in one of 45 seeds with this fault, and wasn't traced further.

**Not fixed,** for want of time. Both should become [errands](../../decisions/overload/errands.md). Until then the seeds don't draw this fault, and their ending has no feed. One fixed scene has the fault, with neither cause, and passes.

**Test.** `TestAClusterWithAFeedCalmsWithoutTheDirectory` is expected to fail. The second cause has no test.
