# Deletes of local keys grow a group without limit

**Fixed. Found by** an independent tester (a model), working on cut-off sites.

**How it showed.** A player deleted 200 absent keys with names of 500 kB. The group counted no bytes, and held 200 MB on each replica for 15 minutes.

**Cause.** A tombstone and its entry in the index each hold the whole key, and neither counted in the group's size.

**Fix.** They count, so the limit and a move's price see them. A counted tombstone has one more byte, so that those of the last release are never taken off a sum that lacks them. A delete of a present key needs no room, unless its write also puts a local key.

**Test.** The story "deletes of absent keys fill a group, until their stamps are forgotten", with its two mutants.

**Cost.** Cluster version 9. A group that loses many local keys is fuller for 15 minutes.
