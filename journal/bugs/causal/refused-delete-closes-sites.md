# A refused delete left sites unable to take local writes

**Found by** an independent tester (a model).

**How it showed.** A delete got 503, since one site was paused. A second later another site was cut off, and refused writes for the whole cut.

**Cause.** The delete had ended that site's stream. Nothing told the site that the delete was given up, so it asked for a new stream only at its next renewal, up to 4 s later.

**Fix.** A site that has been refused a stream asks again every 250 ms, and more seldom after 8 s.

**Test.** The story "a site is cut off a second after a delete has been refused".

**Cost.** Those lazy renewals. [A shorter gap](cut-between-streams-stops-local-writes.md) remains.
