# A damaged voter stopped at a causal call

**Found by** one seed in 20,000, before the code that caused it was released.

**How it showed.** A node whose disk had been damaged stopped on a malformed record, where it should have had the replica copied again.

**Cause.** Before a causal call rides a bid, the voter looks at the group's streams. That came ahead of the core's own refusal to bid with keys that have failed their check.

**Fix.** No call rides a bid at a replica that isn't known to be sound.

**Wrong guess.** The first story damaged the owner, and its mutant survived. The one that works damages a follower, keeps it from asking about the damage, and then cuts the owner off.

**Test.** The story "a voter's streams are damaged…", with a mutant.
