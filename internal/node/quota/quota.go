// Package quota counts what a node's lanes hold together, so that they can keep to one limit.
package quota

// A Sum is one lane's view of a total. While the lane is detached it has the other lanes' parts as they were before,
// so a limit can be passed by what those take in one turn. The zero Sum is a lane's alone.
type Sum struct {
	total       *int // nil while the lane is detached
	own, others int
}

// Add changes this lane's part.
func (s *Sum) Add(n int) {
	if s.own += n; s.total != nil {
		*s.total += n
	}
}

// Own is this lane's part.
func (s *Sum) Own() int { return s.own }

// Total is that of all lanes.
func (s *Sum) Total() int {
	if s.total == nil {
		return s.own + s.others
	}
	return *s.total
}

// Totals are one node's, by name.
type Totals map[string]*int

// Sums are all of one lane's.
type Sums struct {
	Totals Totals
	all    []share
}

type share struct {
	*Sum
	total   *int
	counted int // in the total, while the lane is detached
}

// Share makes a zero Sum part of the total of that name.
func (ss *Sums) Share(name string, s *Sum) {
	if ss.Totals[name] == nil {
		ss.Totals[name] = new(int)
	}
	s.total = ss.Totals[name]
	ss.all = append(ss.all, share{Sum: s, total: s.total})
}

// Detach lets the sums be used on another thread.
func (ss *Sums) Detach() {
	for i := range ss.all {
		s := &ss.all[i]
		s.Sum.total, s.others, s.counted = nil, *s.total-s.own, s.own
	}
}

// Attach ends that.
func (ss *Sums) Attach() {
	for _, s := range ss.all {
		s.Sum.total = s.total
		*s.total += s.own - s.counted
	}
}
