# Sockets and tokens strayed from their standards in small ways

**Found by** a reviewer (a model), reading the code against RFC 6455, 7517, 9110 and 9864.

| what | fix | test |
| --- | --- | --- |
| An unasked Pong didn't count as traffic. That is .NET's heartbeat, so its idle clients were cut after two minutes | It counts | `TestAPongKeepsASocketOpen` |
| A Ping between a large message's fragments replaced its 90 s with two new minutes, so the message could hold its memory for good | No control frame moves the deadline while a large message is due | `TestHeartbeatsGiveALargeMessageNoMoreTime` |
| A Close was echoed unchecked. A text message ran as records. A large message before the token was called malformed | 1002 or 1007; 1003; 1009 | `TestASocketEndsWithTheStatusOfItsCause` |
| A tab in the list of subprotocols got 400 | Both kinds of blank are trimmed | `TestSubprotocolsMayHaveTabsBetweenThem` |
| A token with a `kid` never fit a key without one | Such keys are tried too | `TestAKeyWithNoIDFitsAnyToken` |
| `"alg":"Ed25519"` got 401 | It stands for `EdDSA`, in tokens and in keys | `TestEd25519GoesByEitherName` |

**Cause.** The framing is our own, and had been tested mostly through one library, which sends none of these. The tests now write frames themselves.
