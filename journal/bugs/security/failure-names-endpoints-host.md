# A request's failure put its endpoint's host and address into the group

**Found by** an independent tester (a model), reading the code for access.

**How it showed.** A failure read `shop.example: dial tcp 192.0.2.7:443: connection refused`. That is stored with the request, so it went to edges and into backups, and the function got it at a deadline. The guide says that an endpoint's URL does none of that.

**Cause.** The text began with the host, and repeated the library's errors of the network and of certificates, which name it again.

**Fix.** The cause is put in the platform's own words, from the error's type: `dial: connection refused`.

**Cost.** An operator no longer sees which of a host's addresses failed. Failures that are already stored keep their text until the next attempt.

**Tests.** `TestAFailureNamesItsCauseAndNoSecret`, which failed without the fix, and `TestAFailureNamesNoHostOrAddress`.
