package sim

import "time"

// Every dump compares its node's index with a scan. The third at a node builds the index.
func (s *stage) dumpAt(m *machine, times int) {
	for range times {
		s.do(m, s.dump())
	}
}

var _ = tell(
	story{"a key is deleted under an index", strict, func(s *stage) {
		s.do(s.owner, s.counting("add", 1, 0))
		s.dumpAt(s.owner, 3)
		s.do(s.owner, s.counting("take", 0, 0))
		s.dumpAt(s.owner, 1)
	}, []string{"index misses a delete"}},

	story{"a group is written while a worker builds its index", strict, func(s *stage) {
		s.do(s.owner, s.counting("add", 1, 0))
		s.dumpAt(s.owner, 2)
		s.slowCalls, s.slowTime = 1, 800*ms
		s.begin(s.owner, s.dump())
		s.pass(5 * ms)
		s.slowCalls = 0
		s.do(s.owner, s.counting("add", 1, 0))
		s.pass(time.Second)
		s.dumpAt(s.owner, 1)
	}, []string{"index misses the writes beside its build"}},

	story{"a cut-off site reads its own write through an index", causal, func(s *stage) {
		s.strand(s.counting("add", 1, 0))
		s.stranded(s.counting("add", 1, 0))
		s.dumpAt(s.c, 3)
	}, []string{"index overlooks pending writes"}},
)
