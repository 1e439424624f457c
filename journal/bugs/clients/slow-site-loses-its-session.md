# One slow answer made a client give up its local writes

**Found by** the conformance suite, whose case "a session may be given up in the next cell" failed twice for C# on a loaded machine.

**How it showed.** A client had a local write at a cut-off site, and was allowed to give its session up. It then got a second entry. Its watch went there, was told `session_behind`, and the session was given up, though the player had not moved and the site was in reach.

**Cause.** A client suspects its last entry after 300 ms of silence, so as to bring in another. A causal answer clears no suspicion, since a cut-off entry gives those too. So for 5 s the site ranked behind an entry beyond the cut. We infer that the loaded machine made the first answer that slow: a case that delays it fails in the same way. All three clients had the rule.

**Fix.** A suspicion that arose only from such silence ends with any answer.

**Test.** The conformance case "a site that was slow to answer keeps its session".
