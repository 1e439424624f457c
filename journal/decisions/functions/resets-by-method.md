# A reset restores only what that method writes

## The problem
[The reset](guest-reset.md) restores every page that any call has written in an instance. The samples write 12 KB whatever the method. A studio's methods differ:

| KB written | change an item | list 200 | add points | top 20 | move | who is near |
| --- | --- | --- | --- | --- | --- | --- |
| Go | 84 | 412 | 44 | 136 | 52 | 164 |
| TypeScript | 108 | 308 | 96 | 144 | 116 | 152 |

So each small write paid for the last list, from cold memory. The reset was 4.7% of the nodes' CPU on the Go backend.

## What changed
- A method that takes the common instance past 48 KB keeps it for its own, up to eight to a module. The samples never do.
- A page that is blank in the snapshot, as a free heap is, is cleared and not copied.
- A call on a worker counts its faults too, between pauses. It read the page map every time.
- The host's scratch space is reused. A fresh buffer's page faults passed for the guest's, and each cost a reading of the page map. That came to 28 µs a call in a profile of the benchmark below, and then to 6.
- Pages are given back after 32 calls in a row with under a quarter of the fuel of the largest. Before, they went every few hundred calls, even if each call had used them all.

## Results
`TAGALONG_TEST_NPM=1 go test ./internal/sandbox -run '^$' -bench Game -benchtime 400x`: the game's mix, with the caches emptied before each call. µs, least and most of three alternating runs on a busy machine.

| | before | after |
| --- | --- | --- |
| Go: change an item | 222-232 | 181-183 |
| Go: move | 169-177 | 148 |
| Go: the mix | 419-440 | 389-437 |
| TypeScript: change an item | 228-237 | 164-208 |
| TypeScript: the mix | 442-490 | 342-444 |
| the samples' mix | 101-111 | 86-121 |

Small calls gain about a fifth. The samples gain nothing, and I didn't time the five changes apart.

## Not built
The two `getrusage` calls stay. They were 0.35% of the nodes' CPU on the Go backend, about 3 µs a call. To do without them, the guest's pages would have to be protected, which needs a handler of faults
and a mapping for each written page, or every store would have to mark a card, which adds code to calls that already wait mostly for their code.
