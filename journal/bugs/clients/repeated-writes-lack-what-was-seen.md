# Writes that another client repeated lacked what was seen between them

**Found by** a developer (a model), while fixing [unsaved-writes-lose-their-session](unsaved-writes-lose-their-session.md).

**How it showed.** An app closed with two unsaved writes, and had seen a neighbour's write between them. When the next client repeated the second, a site that lacked the neighbour's took it and showed it.

**Cause.** Closing gave each write the session of its group's first. Its own names the cut-off site, which no other site could meet.

**Fix.** The session that closing reports also holds the write's own tokens and receipts, each as `ID=token`. The next client adds those only to the call with that ID, with the token of the repeat before.
So a repeat carries just what the first client would have sent.

Adding them to the group's session would not do. A program may add all sessions first, and a read between two repeats drops what stands in for the first.

**Tests.** The conformance stories "a repeat follows what was seen between the unsaved writes" and "another client repeats several writes beyond the cut".

**Cost.** Repeats go one at a time. One that follows a neighbour's local write waits for that site. An older client can't use such a session.
