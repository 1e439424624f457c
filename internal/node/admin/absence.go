package admin

import (
	"slices"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/node/groups/repair"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/state"
	"tagalong/internal/service"
	"tagalong/internal/version"
)

// Some nodes of a city are always out, so an operator's question is put to groups, and not to nodes: is there one that needs an absent node?

const shortfallNamed = 256 // by each node. Up to that, the count is exact

type failingPage struct {
	From  state.Group
	Limit int
}

// CountShortfall implements service.Node. The directory has every group but the newest, and those are known to their own voters.
func (s *Service) CountShortfall(supposed service.Absence, done func(service.Shortfall, *call.Error)) {
	for _, name := range slices.Concat(supposed.Nodes, supposed.Out, supposed.Surveying) {
		if m := s.catalog.Member(member.IDOf(name)); m == nil || m.Name != name {
			done(service.Shortfall{}, call.Errorf(call.NotFound, "there is no node %.200q", name))
			return
		}
	}
	absence := repair.Absence{Nodes: idsOf(supposed.Nodes), Out: idsOf(supposed.Out), Surveying: idsOf(supposed.Surveying),
		Unvouched: peersByID(supposed.Unvouched), Unreached: peersByID(supposed.Unreached)}
	// A node that can't be relied on to vote may yet be the only one that knows of a group.
	asked := slices.DeleteFunc(s.roll(), func(m member.Member) bool {
		return slices.Contains(absence.Out, m.ID) && (!s.mesh.Health.Up(m.ID) || mutant.On("only nodes that are relied on count their groups")) ||
			m.Kind != member.Regional && (!slices.Contains(absence.Nodes, m.ID) && !slices.Contains(absence.Surveying, m.ID) || m.Versions.Latest < version.Fourth)
	})
	s.askReliance(asked, relianceQuestion{Absence: &absence}, func(all map[string]reliance) {
		var found service.Shortfall
		var names []state.Group
		var voters []member.ID
		for _, m := range asked {
			r := all[m.Name]
			if names, voters, found.Groups = append(names, r.Some...), append(voters, r.Voters...), max(found.Groups, r.Stranded); !r.Searched && !slices.Contains(absence.Out, m.ID) {
				found.Uncounted = append(found.Uncounted, m.Name)
			}
		}
		names = repair.FirstOf(names, len(names))
		found.Groups = max(found.Groups, len(names))
		for _, name := range names[:min(len(names), strandedShown)] {
			found.Some = append(found.Some, string(name))
		}
		found.Needed = slices.DeleteFunc(slices.Clone(supposed.Out), func(name string) bool { return !slices.Contains(voters, member.IDOf(name)) })
		done(found, nil)
	})
}

// FailingReplicas implements service.Failures.
func (s *Service) FailingReplicas(from string, limit int, done func([]service.FailingGroup, []string)) {
	asked := s.roll()
	s.askReliance(asked, relianceQuestion{Failing: &failingPage{state.Group(from), limit}}, func(all map[string]reliance) {
		var groups []service.FailingGroup
		var silent []string
		for _, m := range asked {
			if groups = append(groups, all[m.Name].Failing...); !all[m.Name].Searched {
				silent = append(silent, m.Name)
			}
		}
		done(groups, silent)
	})
}

// search begins the answer to a question about an absence or about failures, and reports whether it is one.
func (s *Service) search(q relianceQuestion, r *reliance) bool {
	switch {
	case q.Absence != nil:
		s.lanes.Shortfall(*q.Absence, func(names []state.Group, more int, voters []member.ID) {
			names = repair.FirstOf(names, len(names))
			r.Stranded, r.Some, r.Voters = len(names)+(more+1)/2, repair.FirstOf(names, shortfallNamed), voters
			r.Done, r.Searched = true, true
		})
	case q.Failing != nil:
		s.lanes.FailingVoters(q.Failing.From, q.Failing.Limit, func(groups []service.FailingGroup) { r.Done, r.Searched, r.Failing = true, true, groups })
	}
	return q.Absence != nil || q.Failing != nil
}

func idsOf(names []string) (ids []member.ID) {
	for _, name := range names {
		ids = append(ids, member.IDOf(name))
	}
	return ids
}

func peersByID(byName map[string][]string) map[member.ID][]member.ID {
	byID := map[member.ID][]member.ID{}
	for name, peers := range byName {
		byID[member.IDOf(name)] = idsOf(peers)
	}
	return byID
}
