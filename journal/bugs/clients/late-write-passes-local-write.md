# A delayed write can land on top of a local write that followed its repeat

**Open. Found by** a developer (a model), while fixing [late-write-passes-after-64-failures](late-write-passes-after-64-failures.md).

**How it shows.** A client that was given no session repeats an ended client's write, and that fails. A cut-off site takes its next write. The first client's attempt then takes effect last.

**Cause.** Only the owner stores a write's stops.

**Not fixed.** If another cut-off site has run the first attempt, only waiting for every site puts the two in order. That was tried, and [stopped every app that makes its own IDs](refused-own-id-blocks-later-writes.md) beside an outage.
If the attempt is merely delayed, the site's stream could bring the stops to the owner. That has not been built. A program that hands its session to the next client is safe from both.

**Test.** `TestALocalWriteStopsTheRepeatsBeforeIt` is expected to fail.
