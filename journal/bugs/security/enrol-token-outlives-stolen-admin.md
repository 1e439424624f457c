# An `enrol` token outlasted the admin token that made it

**Found by** an independent tester (a model), working on access.

**How it showed.** After all of the guide's steps for a theft, a box joined as an edge with a token that the old admin token had asked for. No command had shown it.

**Cause.** An enrolment was tied only to the token that all edges share.

**Fix.** It also stores the serial of the admin token that asked for it, and ends with that. The guide's steps now include a look at the nodes and the endpoints.

**Test.** `TestAnEnrolledEdgeJoinsUnderItsNameOnce`.

**Cost.** Unused tokens must be made again after `rotate admin`. So must the sixth release's, if the admin token has ever been rotated, since they don't say which one made them.
