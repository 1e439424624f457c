# A socket forgot a renewal that it could not check

**Found by** an independent tester (a model), working on tokens.

**How it showed.** A player renewed in time, under a new key, while the login service was down for a moment. Once the first token ended, its calls got 401.

**Cause.** Only a socket's first token was kept for another try.

**Fix.** A renewal that gets `no_quorum` is kept with the grant. When that lapses, the socket goes by the renewal if it has become good, and answers `no_quorum` while it can't tell.

**Test.** `TestASocketKeepsARenewalThatCouldNotBeChecked`.

**Cost.** None known.
