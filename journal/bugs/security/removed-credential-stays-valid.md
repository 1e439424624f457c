# A removed credential stayed valid

**Found by** an independent tester (a model), working on tokens and the operator's commands.

**How it showed.** `credentials remove` at an edge overlapped a rotation at a regional. Both got 200, and the removed token worked at every regional.

**Cause.** The rotation was signed from a record without the removal, and stored blindly over it. Two `credentials add` of one name also both succeeded, and one of their tokens never worked.

**Fix.** A change is signed on top of the root's record and swapped against it. After a conflict it is signed again. Whether the credential exists is judged by that record too.

**Test.** `TestChangesOfCredentialsThatOverlapAllHold`.

**Cost.** A round more for each rival.
