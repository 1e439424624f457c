# The TypeScript client

**The problem.** The Go client is built for many players on shared sockets, with locks and deferred callbacks. A phone has one
player and one thread, but needs the same behaviour under faults.

**The shape.** A call or a watch is one object with one `step` method. An answer, a timer or news of an entry only notes what
happened and calls `step`, which decides from the state alone. A call is sent only on a connection that has been welcomed. That
costs the first call one round trip, which Go saves by writing calls behind the token. In return a request ID is never made
before the cluster has told the time, and "never connected" is plainly `applied: "no"`.

**The clock.** A monotonic clock stands still while a phone sleeps, so IDs are dated by the wall clock plus an offset. The user
can change the wall clock, so on `bad_request` or `request_expired` the client pings, and makes a new ID if the offset has
jumped and no attempt can have had an effect.

## What went wrong
- **64-bit integers.** `JSON.parse` rounds a counter past 2^53 without a word. I first took `json-with-bigint`. A seeded property test
  failed after 268 cases: on Node 20 it rewrites the text with regular expressions, and throws on the string `"12n` with its
  leading quote. One player's name could have broken every reader of a list. `lossless-json` (568 KB installed) and `core-js-pure`
  (16 MB) both read that case and a `__proto__` key correctly. I took the smaller, and it passes all 3,000 cases.
- **Sessions grew without bound.** Tokens are opaque, so the client keeps one for each call that ran beside another. I guessed that
  this would be a handful. With 1,000 concurrent causal writes the set passed the entry's 32 KiB, and since only a reply can
  shrink it, every later call to the group was refused for good. Merging tokens in the client would tie every client to their
  format, and dropping old ones would break causal order. So at most 64 calls to such a group are in flight. The thousand
  writes and a read at another site now take about 0.5 s.
- **Pings prove the wrong thing.** When the standby moved into the entry's own domain, both could fail together. I pinged both
  before bringing in a third entry, so that a slow call would not be taken for an outage. But a domain that is cut off as a whole
  answers pings at once. I saw that on reading, not in a run. Only unanswered calls tell, so the pings went, and a test cuts off
  both nodes.
- **I expected kept `local` writes to free a player from a dead site.** The first is accepted at the new site. The second carries
  a token that names the old site's stream, and gets `session_behind` until that site is back or its disk is given up. That is
  safe, because the token may also stand for other players' writes seen there. My test demanded an answer while the old site
  was dead, which is not promised. It now demands that no answer lacks the writes, and that all count once afterwards.
  To lift the limit, a token would have to say that only its bearer's own writes are pending.
