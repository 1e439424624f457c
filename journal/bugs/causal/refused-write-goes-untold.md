# A session wasn't told that its write had been set aside

**Found by** a review (by a model) of what the journal admitted.

**How it showed.** A `local` write was refused on its second run, and kept for an operator. Its session went on being served without it, and its later blind writes stood.

**Cause.** A token names a position in a stream, and the stream had passed that position.

**Fix.** The merge stores the position with the commit's number. A token from before that commit which names the position, or a later one, gets `session_lost`. The token of that reply is past the commit, so the session is told once.

**Test.** The story "sessions have seen a write that is refused when it runs again".

**Cost.** Cluster version 7. A few bytes stay for good for each such commit, and each pending position in a token takes one more read. Every session that had seen the write is told, not only its writer's.
