# A watch froze when its group changed owner beside a cut link

**Found by** an independent tester (a model), checking a record of clients' requests.

**How it showed.** A group moved to a node that one entry couldn't reach, or was taken over across a cut link. Watches showed nothing for 8 to 10 s, though plain calls at the same entries were answered.

**Cause.** The former owner passed its held reads on, and didn't tell their entries. Those had been told to wait out the window. So nothing repeated a read that was lost on its way to the new owner, or whose answers were.

**Fix.** A node that passes a watching read on tells its entry. If that node had held the read, the entry repeats it as it would any unanswered call, unless the next holder speaks first.

**Test.** The simulator's two stories in `passedwatch_test.go`, and the mutant "a held read is passed on unannounced". A first draft told the entry only of a read that was marked as held, but a read loses that mark when its confirmation fails.

**Cost.** One small message for each watching read that is passed on.
