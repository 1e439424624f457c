# An import into a recovered group dropped the file's unsent messages

**Found by** an independent tester (a model), working on the operator's tools.

**How it showed.** A wallet had paid, and was backed up with its message unsent. It was recovered from a replica that lacked the payment, and imported. The debit was back, and the message neither ran nor was listed.

**Cause.** An import leaves out a message of the group's own file if the channel's *era* shows that the group has dealt with it. A restore began each era anew, but a recovery and an accepted loss didn't. The same mistake dropped a message to a receiver that a restore keeps. And a recovered group dropped the file's receipts, so a message could run twice.

**Fix.** The pass that doubts a group's messages as it goes back now begins every era anew. A group that has gone back trusts only an era that began with a leap, which covers most that an earlier release recovered. A group that went back alone takes the file's receipts if they are later than its own.

A key with the epochs at which the group went back would have done too, but a restore reads the group through an archive, whose format would have had to change. Comparing message numbers fails, since they follow the clock.

**Cost.** Going back rewrites each count of the group. After an accepted loss, a message that has run may be listed as "may have run" by an import. No format changes.

**Tests.** Those of `state/archive_recovered_test.go`, and the story "a group is recovered without a message, and an import brings back the write that sent it", with a mutant. The story "a sender is recovered, imported and put back, in any order" draws three such acts with sends between, and demands that no message is lost and no version falls.
