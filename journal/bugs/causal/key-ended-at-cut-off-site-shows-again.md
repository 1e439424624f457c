# A key that ended at a cut-off site shows again elsewhere

**Open. Found by** a developer (a model), as what [the fix for sites in reach](causal-session-sees-ended-key-again.md) left.

**How it shows.** A cut-off site's clock is ahead. A session sees a key end there, and at once reads at another node, which shows the key until its own clock reaches the end.

**Cause.** The site can't have the owner commit the time, and the token has none.

**Options.** Put the end in the token, and have the next node wait for it. That is a new format of tokens, which the Go client of earlier releases parses, so it needs a way to reach those safely. Not built. To hold such reads at the site for the clocks' greatest difference would stall a group whose keys end all the time.

**Test.** `TestASessionThatLeavesACutOffSiteSeesNoEndedKeyAgain` is expected to fail.
