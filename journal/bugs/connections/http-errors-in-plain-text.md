# Some HTTP errors were plain text

An independent tester (a model), working on the HTTP API, found this a second time. [errors-that-are-not-problems.md](errors-that-are-not-problems.md) has the cause, the fix and the test.
