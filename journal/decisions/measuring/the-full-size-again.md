# The full size, after the work on strain

## The question

Does the full size pass now: a clean check, every final read, 99.99% answered, and no fall? [Metros of 100 edges](the-fall-at-100-edges.md) show neither the fall nor the final reads that crawled, so no smaller city can say.
