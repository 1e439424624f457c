# In a heavy overload a refusal said that the outcome is unknown

**Found by** a maintainer, with `TestNoOverloadSustainsItself -crushes 240`.

**How it shows.** On 13 seeds, with no fault, a write ends in `overloaded` with `applied: "unknown"`. That is never untrue, but the caller must repeat the write under its ID to learn more.

**Cause,** by reading. An entry repeats a call that is slow. When one attempt is refused while another is unanswered, the entry can't say that nothing was applied. It waited for the second only in some cases, and never for a third.

**Fix.** An entry keeps such a refusal, makes no further attempt, and answers once the others have ended, or after 2 s. If one of them succeeds, so does the call.

**Test.** `TestTheHardestSpikesPassToo`. Its plan 125 had failed on 12 seeds of 12. All 240 spikes now pass.

**Cost.** The 429 comes up to 2 s later, within the call's timeout, and the call keeps its place meanwhile. After a lost attempt it still says `unknown`.
