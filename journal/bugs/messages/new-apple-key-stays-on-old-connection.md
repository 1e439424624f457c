# After a change to an unrelated key, Apple refused every push

**Found by** an independent tester (a model), working on outside services' specifications.

**How it showed.** Apple ties a connection to the key of its first push. After `endpoints set` with another key, 20 of 20 pushes went over the old connection and ended with 403, and `failed` listed nothing.

**Cause.** All endpoints shared one pool of connections. And a 403 counted as the answer to the request, though each of that service's is about the credentials.

**Fix.** Each endpoint's settings have a pool of their own. A 403 to a push with `apple` credentials is a failure, so it is listed and retried, on a new connection within 10 s.

**Test.** `TestAConnectionCarriesOneEndpointsCredentials` and `TestApplesRefusalOfATokenIsAFailure`.

**Cost.** Two endpoints at one host no longer share connections. When the files run out, all pools' idle connections are closed.
