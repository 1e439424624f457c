# A cut-off site said that a saved write was not applied

**Found by** an independent tester (a model).

**How it showed.** A write was saved at the owner, and repeated at a cut-off site with local writes. The function refused it there, and the caller got 422 with `applied: "no"`.

**Cause.** The site took its copy's lack of a record for the group's. An owner made the same mistake the other way round: it refused the repeat of a `local` write that a site had yet to bring.

**Fix.** If the ID is not marked fresh, a cut-off site's refusal says `applied: "unknown"`. An owner first asks each site with a stream for its writes, as an export does, if the function has ever had local writes. It says `"unknown"` if one is out or silent for 0.5 s, or if the call rides a bid.

**Test.** The stories "a saved write is repeated at a cut-off site, whose copy would refuse it" and "a local write is repeated at the owner, whose state would refuse it".

**Cost.** With local writes, such a refusal takes a round trip to the sites and up to a tick. While one is out its outcome is unknown, and a client library's later writes to the group wait as after any such outcome. Fresh IDs pay nothing.

**Options.** The owner could say `"unknown"` beside any open stream, and ask nobody. But with local writes there always is one, so a plain HTTP caller would never learn an outcome.
