# Responses took a group far past its limit, and then couldn't run

**Found by** an independent tester (a model), working on messages and requests.

**How it showed.** A group asked for 300 pages of 100 KB while a bad deploy failed their method. It grew to 28.6 MiB, and after the rollback every response was refused for room.

**Cause.** A response is stored whatever the group's size, and requests went on leaving. Its run was then judged by a size that included all the responses.

**Fix.** A run is [judged without the mail](full-outboxes-block-each-other.md). And a request that wants a response waits while its group has over 6 MiB, of which over 1 MiB are messages to itself. The second condition alone would let a few responses that always fail stop all requests.

**Test.** The story "large responses come while their method fails".

**Cost.** A group that is nearly full of failing responses sends no more such requests until those run or are discarded.
