package admin

import (
	"slices"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/node/directory"
	"tagalong/internal/node/groups/repair"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/state"
	"tagalong/internal/service"
)

const (
	relianceMark     = "reliance:"
	reliancesKept    = 64
	askRelianceEvery = 100 * time.Millisecond
	relianceSilences = 2 // after which a node is taken to be out
	// longestCount bounds the wait for a node that says that it is still counting.
	longestCount = 15 * time.Minute
)

// relianceQuestion is repeated until its answer is Done, since the count may outlast a query.
type relianceQuestion struct {
	Number  uint64
	Node    member.ID
	Catalog uint64 // the version whose retired disks the count must allow for

	OnlyCount bool `json:",omitempty"` // nobody need find out whether the node answers
	// LostAfter, in a question about no node, asks for a page of the groups that are lost already.
	LostAfter state.Group `json:",omitempty"`
	// With one of these it asks for that search instead. An earlier release overlooks them, and so doesn't answer Searched.
	Absence *repair.Absence `json:",omitempty"`
	Failing *failingPage    `json:",omitempty"`
}

// patience is how long a node that is counting is waited for. A plain status must answer soon, if only in part.
func (q *relianceQuestion) patience(r reliance) time.Duration {
	if !r.Counting || q.Absence != nil && len(q.Absence.Nodes) == 0 || mutant.On("a long count is given up") {
		return adminTimeout
	}
	return longestCount
}

// reliance is what one node would lose with another's disk.
type reliance struct {
	number uint64 // of its question

	Done, Hears bool
	Counting    bool `json:",omitempty"`
	Behind      bool `json:",omitempty"` // it has yet to get that version
	Stranded    int  // at least so many groups could never have a quorum again
	Some        []state.Group

	Searched bool                   `json:",omitempty"`
	Voters   []member.ID            `json:",omitempty"` // of Some
	Failing  []service.FailingGroup `json:",omitempty"`
}

// askReliance gives the last answer of each node that gave one.
func (s *Service) askReliance(nodes []member.Member, q relianceQuestion, done func(map[string]reliance)) {
	q.Number, q.Catalog = s.mesh.Rand.Uint64(), s.mesh.Links.CatalogVersion
	question, answers, began := marked(relianceMark, q), map[string]reliance{}, s.mesh.Now()
	each := all(len(nodes)+1, func(*call.Error) { done(answers) })
	var ask func(m member.Member, silences int)
	ask = func(m member.Member, silences int) {
		s.mesh.Health.Probe(m.ID)
		s.Query(m.Name, question, func(answer []byte, err *call.Error) {
			var r reliance
			if err != nil {
				silences++
			} else {
				// One whose release is barred, or that can't get the news, is as good as out.
				if !unmark(relianceMark, answer, &r) || r.Behind && s.mesh.Now() > began+queryTimeout {
					r = reliance{Done: true}
				}
				answers[m.Name], silences = r, 0
			}
			if out := silences == relianceSilences || err != nil && !s.mesh.Health.Up(m.ID); r.Done || out || s.mesh.Now() > began+q.patience(answers[m.Name]) {
				each(nil)
			} else {
				s.queries.after(s.mesh.Now()+askRelianceEvery, func() { ask(m, silences) })
			}
		})
	}
	for _, m := range nodes {
		ask(m, 0)
	}
	each(nil)
}

func (s *Service) answerReliance(from member.ID, q relianceQuestion) reliance {
	kept := &s.queries.reliances
	if i := slices.IndexFunc(*kept, func(r *reliance) bool { return r.number == q.Number }); i >= 0 {
		r := *(*kept)[i]
		r.Counting = !r.Done && s.mesh.Health.DiskStall() < adminTimeout
		return r
	}
	on, asker := s.catalog.Member(q.Node), s.catalog.Member(from)
	switch {
	case s.catalog.Barred() != "", s.mesh.Guard.Incarnation == 0: // it hears no news, or holds nothing
		return reliance{Done: true}
	case s.mesh.Links.CatalogVersion < q.Catalog:
		return reliance{Behind: true}
	case on == nil && q.Node != 0 || asker == nil || asker.Kind != member.Regional:
		return reliance{}
	}
	r := &reliance{number: q.Number}
	*kept = append((*kept)[max(len(*kept)+1-reliancesKept, 0):], r)
	if s.search(q, r) {
		return *r
	}
	if q.Node == 0 {
		s.lanes.Lost(q.LostAfter, service.MaxRecoveredAtOnce, func(lost []state.Group) { r.Done, r.Some = true, lost })
		return *r
	}
	var stranded []state.Group
	unnamed := 0
	each := all(2, func(*call.Error) {
		stranded = repair.FirstOf(stranded, len(stranded))
		r.Done, r.Stranded, r.Some = true, len(stranded)+(unnamed+1)/2, repair.FirstOf(stranded, strandedShown)
	})
	s.lanes.StrandedWithout(on.ID, func(names []state.Group, more int) {
		stranded, unnamed = names, more
		each(nil)
	})
	if q.OnlyCount || s.kind == member.Edge && !s.mesh.Guard.SharesWith(on.ID) {
		each(nil)
		return *r
	}
	s.mesh.Health.Probe(on.ID)
	s.ask(on.Name, &query{Body: []byte(directory.Root), Holding: true}, func(_ []byte, err *call.Error) {
		r.Hears = err == nil
		each(nil)
	})
	return *r
}
