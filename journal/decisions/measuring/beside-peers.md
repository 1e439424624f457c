# The WebSocket beside NATS and a current etcd

## The problem

Three nodes on four cores served 0.64 to 0.82 of NATS KV's calls. But they were called over HTTP/1.1, with a connection for each caller, and NATS over three multiplexed ones. The etcd was 3.4.16, and no answer was checked.
The goals were 1.5 times NATS and three times etcd, over the WebSocket.

## Method

`experiments/peers` now has the Go client, one for each of the 1,024 callers, on three shared sockets. conda-forge's etcd is still 3.4.16, so `build.sh` builds etcd 3.7.5 and NATS 2.15.3 from source.
Each write and read gives a version: Tagalong's count, or the others' revision. A call must show every write that was answered before it began, a count may not pass the writes sent, and every key is read back at the end. NATS may read stale, so that is only counted.

The systems took turns twice, at aacc1a78, with 1.1% stolen. Their nodes had four cores and the generator eight, of a machine whose other cores and whose disk were busy.

| thousand calls/s | skewed | uniform | p99, ms | stale reads |
| --- | --- | --- | --- | --- |
| Tagalong, WebSocket | 45.8, 50.3 | 45.4, 45.3 | 63 to 71 | 0 |
| Tagalong, HTTP | 39.4, 36.0 | 38.9, 36.8 | 79 to 112 | 0 |
| NATS KV | 67.9, 71.3 | 57.2, 59.7 | 44 to 64 | about 9% when skewed, 0.1 to 0.4% when uniform |
| etcd | 25.9, 24.8 | 25.6, 24.4 | 85 to 93 | 0 |

No call failed, and no answer was wrong.

## What it shows

**Both goals are missed.** The WebSocket serves 0.67 to 0.79 times NATS's calls, and 1.8 to 2.0 times etcd's.
We had expected the protocol to be most of the gap. It is worth 16 to 40%.

NATS does less: it runs no function, and any replica answers a read. Tagalong forwards two calls in three, and confirms each read with a majority.
`bench counter/uniform/socket` has reached 65,000 on four cores with bare sockets, on a quiet machine. We did not find out whether the Go client, the busy machine or lanes on threads make that difference, and took no profile.
