# A late `AddFor` left a counter for good, if it once had a lifetime

**Found by** an independent tester (a model), trying to break the fixes to counters that end.

**How it showed.** A counter was put with a lifetime, and then with none. A cut-off site gave it an end with `AddFor`, and saw it go. After the heal it was back, with no end.

**Cause.** Two fixes undid each other. The counter still remembered [the end that the put had replaced](../causal/add-to-renewed-counter-is-lost.md), so the late add counted as one to a renewed counter, and not as [the add that ends it](../causal/addfor-lost-counter-stays.md).

**Fix.** An add that gives a counter its end is never taken for one to a renewed counter. And what a delete leaves of a counter forgets its renewals, or the site's next add would have counted.

**Test.** Two more cases in `TestAnAddThatComesAfterTheEndThatItSaw` in `state`.

**Cost.** None.
