# An older failed request cut `Retry-After` short

**Found by** an independent tester (a model), working on messages and requests.

**How it showed.** A request was told to wait for 120 s, and came again after 32 s. Its group kept an older one that got 404.

**Cause.** The older one's round of retries ended the channel's hold, and went on to the held request.

**Fix.** `Retry-After` puts the next round off too. A change of the endpoints, or `tagalong retry`, still ends the wait.

**Test.** `TestAnEarlierFailureDoesNotCutAnEndpointsWaitShort`.

**Cost.** A group's older requests to that endpoint wait as long.
