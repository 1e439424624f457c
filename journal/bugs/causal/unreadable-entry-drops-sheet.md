# An answer of the directory that can't be read means "no such group"

**Fixed. Found by** a reviewer (a model), by reading. No run has shown it.

**How it would show.** A call gets 404 for a group that exists. A site with a sheet and no copy takes that as final, and drops the writes that it has answered.

**Cause.** `entryIn` gave "none" for an empty answer and a malformed one alike.

**Fix.** A malformed one is an error, and the question is asked again.

**Test.** `TestOnlyAnEmptyAnswerMeansThatThereIsNoEntry`.
