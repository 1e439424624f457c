# Requests that hung again and again held up a new one

**Found by** an independent tester (a model), with a mock service, before any release had it.

**How it showed.** A group had 40 requests that the service never answered. A sound one to the same endpoint waited for 160 s, and one with a deadline of 3 s was given up untried. Behind 16 the wait was 7 s, and behind 15 there was none.

**Cause.** A group's 16 places went to the oldest requests that were due. A hang holds a place for 10 s, and the first backoffs are shorter, so the same ones took the places again.

**Fix.** Retries get half the places at most. A search passes over 256 that wait, and no more, so that a mass of retries doesn't cost its square.

**Test.** The story `many requests that hang again and again leave room for a new one`, and its mutant.

**Cost.** After a service's outage, a group's failed requests go 8 at a time. A new request still waits for earlier first attempts.

The same trial found that a token with a line break was kept for its whole life, while each request failed with "its answer broke off". It now counts as no token, so another is fetched in 2 s.
