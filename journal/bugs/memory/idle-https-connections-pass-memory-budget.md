# Idle HTTPS connections took a node past its memory

**Found by** an independent tester (a model), working on limits.

**How it showed.** 2,700 pages each kept a connection after one call. A 128 MiB edge peaked at 162 MiB.

**Cause.** The limit on connections gave them the node's whole memory, and each that stays with net/http keeps a goroutine and three buffers.

**Fix.** net/http's idle connections have a third of the spare memory, and the longest idle is closed to make room. With TLS, whose read buffer never shrinks, the limit on all connections goes by spare memory too.

**Test.** `TestTheLongestIdleConnectionMakesRoom`.

**Cost.** Past about 14,000 idle browsers at 2 GiB, some need a new handshake. A 128 MiB node with HTTPS takes half as many connections.
