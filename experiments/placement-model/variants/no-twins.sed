# No two seats share a domain.
s/l.inDomainOf\(n\) > l.size\/2 /l.inDomainOf(n) > 1 /
s/s.fill\(&l, size, pool, size\/2\)/s.fill(\&l, size, pool, 1)/
