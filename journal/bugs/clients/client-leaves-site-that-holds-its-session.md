# One strict call took a client from the only site that could serve its session

**Found by** an independent tester (a model), working on the clients.

**How it showed.** In a domain's outage a strict call brought in the third entry. Every causal call then failed with `session_behind`, though the first entry served that session.

**Cause.** The tie to a site held while the site said that it was cut off, but not while another entry called it silent.

**Fix.** The tie also holds once the site has answered despite that, or another entry has been behind. It ends after two failures there.

**Test.** `TestACausalGroupGoesBackToItsSiteThoughThatIsCalledSilent`, and the same scene in TypeScript.

**Cost.** The first such call takes a second or two.
