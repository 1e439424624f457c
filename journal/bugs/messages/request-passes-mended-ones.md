# A new request passed those that had waited for their endpoint

**Found by** an independent tester (a model), working on messages and requests.

**How it showed.** Groups sent to an endpoint for over 30 s before it was named. The service then got such as 105, 106, 1, 2, 3.

**Cause.** Only the sender checked that a request which passes failed ones does so under the endpoints that those had failed under. An edge hears of a change after the regionals.

**Fix.** A regional refuses an errand whose sender's catalog is older than the last change of the endpoints. The answer's frame makes the sender catch up. No field was needed, since the endpoints' version is one of the catalog.

**Test.** The story "a new request leaves before its owner hears that the endpoint has been named".

**Cost.** Around such a change, a request may wait a second for its group's next wake.
