package check

import (
	"cmp"
	"slices"
)

// mark names a causal write: writes that follow each other in one session form a chain.
// A write that overlapped others of its session, was retried or had several senders, is a fork: a chain of its own, numbered from -1 down.
type mark struct{ chain, position int32 }

// past is a vector clock: the writes that something depends on. It is never changed, so copies share others.
type past struct {
	own    mark
	others []mark // by chain
}

func byChain(m mark, chain int32) int { return cmp.Compare(m.chain, chain) }

// reach gives the last position that the past holds of a chain.
func (p past) reach(chain int32) int32 {
	if chain == p.own.chain {
		return p.own.position
	}
	if i, ok := slices.BinarySearchFunc(p.others, chain, byChain); ok {
		return p.others[i].position
	}
	return 0
}

func (p past) holds(m mark) bool { return m.position <= p.reach(m.chain) }

// with adds to the past a write, given as the past that ends in it.
func (p past) with(write past) past {
	if !p.holds(write.own) {
		p.others = join(p.others, join(write.others, []mark{write.own}))
	}
	return p
}

// fork gives the past of a write that follows p, and begins a chain.
func (p past) fork(chain int32) past {
	return past{own: mark{chain, 1}, others: join(p.others, []mark{p.own})}
}

// meet keeps of a fork's past the fork itself, and what another past holds too.
func (p past) meet(other past) past {
	var both []mark
	for _, m := range p.others {
		if m.position = min(m.position, other.reach(m.chain)); m.position > 0 {
			both = append(both, m)
		}
	}
	return past{own: p.own, others: both}
}

// forksKept bounds the forks that a past remembers, or a hot group would cost the square of its length.
// Forgetting the oldest can hide a fault, and never invents one.
const forksKept = 256

func join(a, b []mark) []mark {
	joined := make([]mark, 0, max(len(a), len(b))+1)
	for len(a) > 0 && len(b) > 0 {
		switch {
		case a[0].chain < b[0].chain:
			joined, a = append(joined, a[0]), a[1:]
		case a[0].chain > b[0].chain:
			joined, b = append(joined, b[0]), b[1:]
		default:
			joined = append(joined, mark{a[0].chain, max(a[0].position, b[0].position)})
			a, b = a[1:], b[1:]
		}
	}
	joined = append(append(joined, a...), b...)
	forks, _ := slices.BinarySearchFunc(joined, 0, byChain)
	return slices.Delete(joined, min(forks, forksKept), forks)
}
