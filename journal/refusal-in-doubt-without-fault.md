# In a heavy overload a refusal may say that the outcome is unknown

**Found by** a maintainer, with `TestNoOverloadSustainsItself -crushes 240`.

**How it shows.** On 13 seeds, with no fault, a write ends in `overloaded` with `applied: "unknown"`. That is never untrue, but the caller must repeat the write under its ID to learn more.

**Cause,** by reading. An entry repeats a call that is slow. When one attempt is refused while another is unanswered, the entry can't say that nothing was applied. It waits for the second only in some cases, and never for a third.

**Open.** No fix was tried. Waiting for every attempt would hold refused calls at a node that is overloaded.

**Test.** `TestTheHardestSpikesPassToo/refusal-in-doubt-without-fault`, expected to fail. Its plan failed on 12 seeds of 12.
