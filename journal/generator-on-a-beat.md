# Waking the generator once a beat

The generator took 301 µs a call in the district on 32 cores. In a profile at 2,000 calls/s, Go's scheduler had 26% and its monitor thread 15%:
each call woke threads to be made, to be written and to be read.

## The design

One goroutine, the metronome, wakes each millisecond. It hands the sockets what is due, polls them all with one `epoll_wait`, and rings the lanes.

- Calls are made on that grid, and the radio's way is a whole number of beats, so none is written late for it. A message between beats, as to a standby, still gets a wake-up of its own.
- Reading on the beat would add half a beat to each latency. So a reply is dated by the kernel's stamp. Of several in one read, all get the latest, which errs towards late.
- The client is the one that users get. `Config.DialContext` gives it connections that make raw system calls, and are outside Go's poller.
- A reply no longer wakes the generator. Nodes on its machine paid for that, so compare two builds of the nodes with one generator.
