package admin

import (
	"slices"
	"strings"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/node/catalog"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/state"
)

// To retire a disk can't be undone, so every way to it passes one gate, at a regional: a removal, and a join with a new disk (claim.go).
// One node's view may be wrong, so every node in reach is asked whether it can do without that disk (reliance.go).
// A silent one holds nothing up: it still counts as a voter, and others can speak for its groups.

const (
	judgementTries = 4
	strandedShown  = 5
)

// gate judges one disk at a time, since each retirement makes all other judgements lapse.
type gate struct {
	queue  []func() // the first is under way
	claims map[member.ID]*claim
}

// terms are what an operator allows a retirement.
type terms struct{ mayAnswer, loseGroups bool }

// SetStanding implements service.Node.
func (s *Service) SetStanding(node string, standing member.Standing, done func(*call.Error)) {
	if standing != member.Active && standing != member.Draining && standing != member.Removed && standing != member.RemovedDrained {
		done(call.Errorf(call.BadRequest, "a node's standing is active, draining or removed, not %q", standing))
		return
	}
	if standing == member.Removed || standing == member.RemovedDrained {
		s.remove(node, standing, terms{mayAnswer: true, loseGroups: mutant.On("a plain removal skips the gate")}, done)
	} else {
		s.catalog.SetStanding(node, standing, done)
	}
}

// RemoveDead implements service.Node.
func (s *Service) RemoveDead(node string, loseGroups bool, done func(*call.Error)) {
	s.remove(node, member.Removed, terms{loseGroups: loseGroups}, done)
}

func (s *Service) remove(node string, standing member.Standing, allowed terms, done func(*call.Error)) {
	id := member.IDOf(node)
	remove := func(unread *call.Error) {
		switch seen := s.catalog.Member(id); {
		case seen == nil && unread != nil:
			done(unread)
		case seen == nil || seen.Name != node:
			done(call.Errorf(call.NotFound, "there is no node %q", node))
		default:
			s.passGate(func(passed func(*call.Error)) { s.catalog.Remove(*seen, standing, s.judge(*seen, allowed), passed) }, done)
		}
	}
	switch {
	case s.kind != member.Regional:
		done(call.Errorf(call.Forbidden, "%s", call.RegionalsOnly))
	case s.catalog.Member(id) == nil:
		s.catalog.Refresh(remove)
	default:
		remove(nil)
	}
}

// passGate gives a retirement its turn, and repeats it if one at another regional has overtaken it.
func (s *Service) passGate(retire func(passed func(*call.Error)), done func(*call.Error)) {
	g, tries := &s.gate, 0
	var try func()
	try = func() {
		retire(func(err *call.Error) {
			if tries++; catalog.Overtaken(err) && tries < judgementTries {
				try()
				return
			}
			if g.queue = g.queue[1:]; len(g.queue) > 0 {
				s.queries.after(s.mesh.Now(), g.queue[0])
			}
			done(err)
		})
	}
	if g.queue = append(g.queue, try); len(g.queue) == 1 {
		try()
	}
}

func (s *Service) judge(on member.Member, allowed terms) catalog.Judge {
	return func(judged func(*call.Error)) {
		others := slices.DeleteFunc(s.roll(), func(m member.Member) bool { return m.ID == on.ID && m.ID != s.mesh.Self })
		s.askReliance(others, relianceQuestion{Node: on.ID, OnlyCount: allowed.mayAnswer}, func(all map[string]reliance) { judged(objection(on.Name, all, allowed)) })
	}
}

// objection says why a node's disk may not be given up, or gives nil.
func objection(node string, all map[string]reliance, allowed terms) *call.Error {
	var hearers, counting []string
	var stranded []state.Group
	most := 0
	for name, r := range all {
		if r.Hears && !allowed.mayAnswer && !mutant.On("a node that others hear is given up") {
			hearers = append(hearers, name)
		} else if !r.Done {
			counting = append(counting, name)
		}
		stranded, most = append(stranded, r.Some...), max(most, r.Stranded)
	}
	stranded = slices.Compact(slices.Sorted(slices.Values(stranded)))
	switch {
	case len(hearers) > 0:
		return call.Errorf(call.Conflict, "%s is alive, and answers %s: mend the network, or leave out --dead, and it hands its replicas over first", node, someOf(hearers))
	case allowed.loseGroups || mutant.On("a removal strands groups"):
	case most > 0:
		return call.Errorf(call.Conflict, "without %s's disk, at least %d groups would lose their majority for good, or a replica to recover from, such as %s: bring that disk back, or give it up with `tagalong remove --dead --lose-groups %[1]s` and then `tagalong recover --all`",
			node, max(most, len(stranded)), someOf(stranded))
	case len(counting) > 0:
		return call.Errorf(call.Timeout, "nothing was changed, since the groups that need %s are still being counted at %s", node, someOf(counting))
	}
	return nil
}

func someOf[S ~string](names []S) string {
	var some []string
	names = slices.Compact(slices.Sorted(slices.Values(names)))
	for _, name := range names[:min(len(names), strandedShown)] {
		some = append(some, string(name))
	}
	return strings.Join(some, ", ")
}
