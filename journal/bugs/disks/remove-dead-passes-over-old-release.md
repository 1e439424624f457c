# Amid an upgrade, `remove --dead` passed over the nodes that couldn't count

**Found by** a developer, who ran the fourth release beside this one.

**How it showed.** Of three regionals, one was upgraded and one was killed. `remove --dead`, through the upgraded one, exited 0 with no word from the third. Groups that only nodes of the old release knew of could have lost their majority, with no `--lose-groups`.

**Cause.** The old release doesn't understand [the question](../membership/remove-dead-retires-living-nodes.md), and its answer counted as silence.

**Fix.** Until the upgrade is finished, such an answer has the removal refused, and the error names those nodes. After that they are barred, and count as out.

**Test.** `TestAnEarlierReleaseIsUpgradedAndComesBackWithNothingLost` failed without the fix. It also takes a node back and forth between the releases, with all that its folder gains at any cluster version.

**Cost.** Amid an upgrade, a dead node is removed only once the others are upgraded, or with `--lose-groups`. The upgrade doesn't wait for it.
