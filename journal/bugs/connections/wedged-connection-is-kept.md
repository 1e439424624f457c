# A connection that a proxy had wedged was kept for good

**Found by** a review of the code (by a model).

**How it showed.** A proxy took all that was sent and passed nothing on. The peer stayed out of reach, though a new connection would have worked.

**Cause.** TCP saw nothing wrong, and each ping counted as use.

**Fix.** A peer that has been held down for 3 s is dialled anew, and then at doubling intervals of up to five minutes. The old connection isn't closed, since a large frame may be crossing a slow link.

**Test.** `TestAPeerBehindAWedgedConnectionIsDialledAgain`.

**Cost.** A few more dials to a paused peer. If only the bulk connection is wedged, the peer is up and nothing notices.
