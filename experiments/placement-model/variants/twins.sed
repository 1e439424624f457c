# Two of five seats may share a domain.
s/map\[int\]int\{n.domain: partnersPerDomain\}/map[int]int{}/
s/if spread.crowding\(n, false\) > 0 && \(l.size > 3 \|\| s.hasThirdDomain\(l.owner\(\)\)\)/if c := spread.crowding(n, false); c > sharedDomainCost || c > 0 \&\& l.size == 3/
