# A local write that was refused when sent again replaced the next one

**Found by** an independent tester (a model), working on the clients.

**How it showed.** A player started two writes together at a cut-off edge, and moved on. The next entry refused the first, and saved the second. After the cut the edge committed its run of the first, on top.

**Cause.** A pass dropped a refused write and went on. The next one had left before the first was answered, so its session didn't name it, and a resend carries no order.

**Fix.** After any final refusal, the write's `local` tokens join the next write's session, in all three clients. Settling it as a given-up write would also do, but that waits for every site of the group, and this only for the one that ran it.

**Test.** The conformance story "a kept write follows one that was refused when sent again", with 422, 403, 404 and 410.

**Cost.** The later kept writes stay unsaved, and a flush waits, until that site is back or removed. That was already so for writes made one after the other.
