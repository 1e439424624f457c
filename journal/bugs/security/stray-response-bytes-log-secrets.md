# Bytes after a response put an endpoint's secrets in the log

**Found by** an independent tester (a model), working on messages and requests.

**How it showed.** A service sent a body with a 204, which quoted the request's path and key. Both showed in the regional's log.

**Cause.** `net/http` quotes whatever arrives on an idle connection, in the standard logger. A transport has no logger of its own to set.

**Fix.** The sender puts a filter before that logger's writer, which cuts the line before the quote. The two other lines that Go 1.26's client logs for HTTP/1 quote nothing of a response.

**Test.** `TestStrayBytesAfterAResponseAreNotLogged`. It waits for that line, so it also fails if Go changes the wording.

**Cost.** None.
