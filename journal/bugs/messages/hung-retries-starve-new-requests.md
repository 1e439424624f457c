# A group's new requests never left once about 270 old ones waited to be retried

**Found by** an independent tester (a model), working on connectors.

**How it showed.** One group had 400 requests that were refused once and then hung. Its next request, to a sound path, had not left after 60 s, though half of its places were free.

**Cause.** The search gave up after passing over 256 retries, and the next began at the start again.

**Fix.** It goes on where it stopped, in the next tick, as the search over receivers does.

**Test.** The story "hundreds of retries that hang leave room for their group's new request".
