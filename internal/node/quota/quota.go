// Package quota counts what a node's lanes hold together, so that they can keep to one limit.
package quota

// A Sum is one lane's view of a total. Between a Fork and a Join it has the other lanes' parts as they were before,
// so a limit can be passed by what those take in one run. The zero Sum is a lane's alone.
type Sum struct {
	sums        *Sums
	total       *int
	own, unseen int
}

// Add changes this lane's part.
func (s *Sum) Add(n int) {
	if s.own += n; s.total == nil || s.sums.forked {
		s.unseen += n
	} else {
		*s.total += n
	}
}

// Own is this lane's part.
func (s *Sum) Own() int { return s.own }

// Total is that of all lanes.
func (s *Sum) Total() int {
	if s.total == nil {
		return s.own
	}
	return *s.total + s.unseen
}

// Sums are all of one node's.
type Sums struct {
	totals map[string]*int
	all    []*Sum
	forked bool
}

// Share makes a zero Sum part of the total of that name.
func (ss *Sums) Share(name string, s *Sum) {
	if ss.totals == nil {
		ss.totals = map[string]*int{}
	}
	if ss.totals[name] == nil {
		ss.totals[name] = new(int)
	}
	s.sums, s.total, ss.all = ss, ss.totals[name], append(ss.all, s)
}

// Fork lets each Sum be used on a thread of its own.
func (ss *Sums) Fork() { ss.forked = true }

// Forked reports whether a Fork has yet to be joined.
func (ss *Sums) Forked() bool { return ss.forked }

// Join ends that.
func (ss *Sums) Join() {
	ss.forked = false
	for _, s := range ss.all {
		*s.total, s.unseen = *s.total+s.unseen, 0
	}
}
