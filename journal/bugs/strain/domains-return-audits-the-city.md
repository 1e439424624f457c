# A domain's return had all its neighbours look up all their replicas

**Found by** an independent tester (a model), working on broken links.

**How it showed.** Two edges with 2,751 replicas were cut off together for 45 s. Their return brought 16,597 lookups to the directory.

**Cause.** They heard each other, so they found every other node lost. As each came back they told it that it had been away, and any such message had a node look up every replica.

**Fix.** A node counts no peer's silence while it hears no other domain ([two kinds of down](../../decisions/outages/two-kinds-of-down.md)). The message is no longer sent, and is ignored: the releases that a node is owed name the voters that it has lost. The same return now brings 41 lookups.

**Test.** `TestADomainsReturnAuditsNoOtherNode`.
