# A site that is cut off between two streams takes no local writes

**Open. Found by** a developer (a model), as what the closing of streams leaves.

**How it shows.** A migration, a delete or an import has a site end its stream. The site is cut off before it has the next, and serves only reads until the cut ends.

**Cause.** The change may have committed meanwhile, and a write on the old state would then be dropped or merged wrongly. The site can't find out.

**Options.** The site could take writes all the same, to be kept for an operator if the change has committed. That would acknowledge writes to deleted groups. Not built.

**Test.** `TestASiteThatIsCutOffBetweenTwoStreamsTakesLocalWrites` is expected to fail.
