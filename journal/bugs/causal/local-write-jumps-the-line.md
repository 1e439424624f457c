# One cut-off entry reversed two writes of a client

**Found by** an independent tester (a model), working on the clients.

**How it showed.** A client put "first", and then "second" with a shorter timeout, at an entry that was cut off. Both were acknowledged and flushed, and every node held "first" for good. Both clients did so.

**Cause.** A site answers `local` after half of a call's time, so "second" was kept while "first" was unanswered. A call follows the kept writes to its entry, so the hedge of "first" had "second" run there before it.

**Fix.** A `local` answer counts only when its call is at the head of its line. Until then the client holds it. So every kept write comes before every unanswered one, which is what resending assumed.

**Test.** `TestALocalWriteIsNotSentAheadOfAnEarlierOne`, over sockets and HTTP, and "a local write is not sent ahead of an earlier one" in TypeScript.

Two designs were dropped on paper. Keeping the write and sparing earlier calls from it fails, because their session would name it. Asking the site again gives a token that covers later writes, which no other site could meet.

**Cost.** A `local` write is acknowledged no sooner than the writes before it. If its own time ends first, its outcome is unknown.
