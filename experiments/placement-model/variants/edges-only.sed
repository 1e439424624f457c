# Five edges, and no regional.
s/\(l.size == 3 \|\| l.size == 5\) && l.hasRegional\(\)/l.size == 5 || l.size == 3 \&\& l.hasRegional()/
s/if l := anchored; s.fill\(&l, kind.size/if l := map[bool]layout{true: anchored, false: layoutOf(owner)}[kind.size == 3]; s.fill(\&l, kind.size/
s/if l := s.held; \(l.hasRegional\(\) /if l := s.held; (size == 5 || l.hasRegional() /
