# A given-up causal write ran as a read, and its first run landed last

**Found by** an independent tester (a model), working on the clients and connectors.

**How it showed.** A write timed out at a cut-off site that had run it. A deploy made its method a read. Sent again as given up, it got a read's answer, so the client went on, and the site's run later replaced the next write.

**Cause and fix.** Those of [call-off-under-a-read-fences-nothing](call-off-under-a-read-fences-nothing.md): the owner now fences such a call off, and answers once the sites have seen that.

**Test.** The story "a causal write is given up when its method has become a read".

**Cost.** The client's next write waits while such a site is out.
