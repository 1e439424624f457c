package admin

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/node/core"
	"tagalong/internal/node/directory"
	"tagalong/internal/node/groups/repair"
	"tagalong/internal/node/invoke"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
	"tagalong/internal/service"
	"tagalong/internal/version"
)

// A recovery begins a lost group's next generation from its best replica (survivors.go, core/heir.go). It never overrules a quorum:
// the missing disks must first have been retired, and every other voter must have answered, so that the old generation is known to be over.
// Retired disks that are cut off together could still form one among themselves. So a recovery waits until they must have stopped (tenure.go).

const recoveredVoters = 3

// Recover implements service.Node.
func (s *Service) Recover(wanted service.Recovery, done func(service.Recoveries, *call.Error)) {
	fail := func(err *call.Error) { done(service.Recoveries{}, err) }
	if s.kind != member.Regional {
		fail(call.Errorf(call.Forbidden, "%s", call.RegionalsOnly))
		return
	}
	s.catalog.Refresh(func(err *call.Error) {
		switch err = cmp.Or(err, s.needs(version.Fourth, "recovering a group")); {
		case err != nil:
			fail(err)
		case wanted.All:
			s.recoverLost(wanted, done)
		default:
			var groups []state.Group
			for _, g := range wanted.Groups {
				if err := invoke.CheckName(g); err != nil {
					fail(err)
					return
				}
				groups = append(groups, state.GroupOf(g))
			}
			s.recoverEach(repair.FirstOf(groups, len(groups)), wanted, func(all []service.Recovered) { done(service.Recoveries{Groups: all}, nil) })
		}
	})
}

func (s *Service) recoverLost(wanted service.Recovery, done func(service.Recoveries, *call.Error)) {
	s.askReliance(s.roll(), relianceQuestion{LostAfter: state.Group(wanted.Cursor)}, func(all map[string]reliance) {
		var lost []state.Group
		for _, name := range slices.Sorted(maps.Keys(all)) {
			if lost = append(lost, all[name].Some...); !all[name].Done {
				done(service.Recoveries{}, call.Errorf(call.Timeout, "nothing was changed, since %s is still looking for lost groups", name))
				return
			}
		}
		var page service.Recoveries
		if lost = repair.FirstOf(lost, service.MaxRecoveredAtOnce); len(lost) == service.MaxRecoveredAtOnce {
			page.Next = string(lost[len(lost)-1])
		}
		s.recoverEach(lost, wanted, func(all []service.Recovered) {
			page.Groups = slices.DeleteFunc(all, func(r service.Recovered) bool { return r.Outcome == service.NotLost })
			done(page, nil)
		})
	})
}

// recovery is that of one group.
type recovery struct {
	service.Recovered
	group  state.Group
	wanted *service.Recovery
	entry  *directory.Entry
	done   func()

	silentRegionals []string // as endTenures gives them
}

func (r *recovery) end(outcome service.RecoveryOutcome, format string, args ...any) {
	r.Outcome, r.Detail = outcome, fmt.Sprintf(format, args...)
	r.done()
}

// recoverEach reads the entries first, so that a group which moves meanwhile has replicas that are ahead of its entry.
func (s *Service) recoverEach(groups []state.Group, wanted service.Recovery, done func([]service.Recovered)) {
	recoveries, listed := make([]recovery, len(groups)), []*recovery{}
	ended := all(len(groups)+1, func(*call.Error) {
		outcomes := []service.Recovered{}
		for _, r := range recoveries {
			outcomes = append(outcomes, r.Recovered)
		}
		done(outcomes)
	})
	read := all(len(groups)+1, func(*call.Error) {
		s.endTenures(wanted.Force && !wanted.DryRun, func(silent []string) {
			s.survey(groups, func(found *survey) {
				for _, r := range listed {
					r.silentRegionals = silent
					s.recoverOne(r, s.remnantOf(r.group, r.entry, found))
				}
				ended(nil)
			})
		})
	})
	for i, group := range groups {
		r := &recoveries[i]
		*r = recovery{Recovered: service.Recovered{Group: group.Public()}, group: group, wanted: &wanted, done: func() { ended(nil) }}
		s.lanes.Consult(directory.Get, &directory.Request{Group: group}, 0, func(entry *directory.Entry, err *call.Error) {
			switch r.entry = entry; {
			case err != nil:
				r.end(service.NotRecovered, "the directory is out of reach: %s", err.Detail)
			case entry == nil:
				r.end(service.NotRecovered, "there is no such group")
			case entry.Deleted():
				r.end(service.NotLost, "it was deleted")
			default:
				listed = append(listed, r)
			}
			read(nil)
		})
	}
	read(nil)
}

func (s *Service) recoverOne(r *recovery, left *remnant) {
	var silent, retired []string
	for _, voter := range left.voters() {
		if name := s.mesh.Links.Name(voter.Node); s.lanes.Retired(voter) {
			retired = append(retired, name)
		} else if !left.answered[voter.Node] && !mutant.On("a recovery does without a silent voter") {
			silent = append(silent, name)
		}
	}
	inReach := func(voter state.VoterID) bool { return left.answered[voter.Node] }
	goesOn, best := s.canGoOn(left) && !mutant.On("a group that has a majority is recovered"), cmp.Or(left.awaitedHeir(), left.best())
	if best != nil {
		r.From, r.Version, r.Damaged = s.mesh.Links.Name(best.Voter.Node), best.Header.Version, best.Damaged
	}
	wait, unknown := s.tenureLeft(left.voters(), r)
	switch {
	case goesOn && (len(silent) == 0 || left.entry.Config.Quorum(func(v state.VoterID) bool { return inReach(v) && !s.lanes.Retired(v) })):
		r.Recovered = service.Recovered{Group: r.Group}
		r.end(service.NotLost, "it has a majority")
	case len(silent) > 0:
		r.end(service.NotRecovered, "%s may hold later writes, and gave no answer: bring each back, or give it up with `tagalong remove --dead --lose-groups NODE`", someOf(silent))
	case !directory.Recoverable(r.group):
		r.end(service.NotRecovered, "it is one of the cluster's own records, on which other groups rely: restore a backup into a new cluster")
	case left.awaitedHeir() != nil && !r.wanted.DryRun:
		s.handOver(r, left, missing(r, retired))
	case r.group.System() && (best == nil || best.Header.Version == 0 || r.Damaged):
		r.end(service.NotRecovered, "it is a piece of a function's code, and no sound replica of it is left")
	case best == nil && !r.wanted.Force:
		r.end(service.NotRecovered, "no replica of it is left: --force begins it again with no keys, so that it can be used, imported or deleted")
	case r.Damaged && !r.wanted.Force:
		r.end(service.NotRecovered, "its best replica, at %s, is damaged: --force takes that as it is, so that the group can be read, imported or deleted", r.From)
	case unknown != "" && !r.wanted.Force:
		r.end(service.NotRecovered, "%s", unknown)
	case r.wanted.DryRun:
		r.end(service.WasRecovered, "%s", missing(r, retired))
	case wait > 0:
		r.WaitMillis = wait.Milliseconds() + 1
		r.end(service.Unfinished, "%s may be serving it behind a cut for another %v: ask again then", someOf(retired), wait.Round(time.Second))
	default:
		s.beginGeneration(r, left, best, missing(r, retired))
	}
}

// missing says what a recovered group may lack.
func missing(r *recovery, retired []string) (what string) {
	if what = fmt.Sprintf("it goes on from version %d, at %s. Any later write is missing", r.Version, r.From); r.From == "" {
		what = "no replica of it was left, so it has no keys"
	}
	if len(retired) > 0 {
		what += ". It has lost the disks of " + someOf(retired)
	}
	if r.Damaged {
		what += ". That replica was damaged, so keys may be missing or wrong"
	}
	return what
}

func (s *Service) beginGeneration(r *recovery, left *remnant, best *core.Holding, missing string) {
	voters := s.votersForRecovery(r.group, left, best)
	if len(voters) < recoveredVoters {
		r.end(service.NotRecovered, "it needs %d nodes in reach", recoveredVoters)
		return
	}
	begin := func() {
		request := &directory.Request{Group: r.group, Entry: directory.Entry{Born: r.entry.Born, Config: state.Config{Number: r.entry.Config.Number, Voters: voters}}}
		s.lanes.Consult(directory.Recover, request, 0, func(entry *directory.Entry, err *call.Error) {
			next := r.entry.Config.Generation().Revival().RecoveryConfig(voters)
			switch {
			case err != nil:
				r.end(service.Unfinished, "the directory has not answered: %s", err.Detail)
			case entry == nil || entry.Config.Generation() < next.Generation() || entry.Deleted() || entry.Config.Number == next.Number && entry.Config.Voters[0] != next.Voters[0]:
				r.end(service.Unfinished, "it has changed meanwhile")
			default:
				r.entry = entry
				s.handOver(r, left, missing)
			}
		})
	}
	if best != nil {
		begin()
		return
	}
	s.Query(s.mesh.Links.Name(voters[0].Node), marked(blankMark, blank{r.group, *r.entry}), func(_ []byte, err *call.Error) {
		if err != nil {
			r.end(service.NotRecovered, "%s", err.Detail)
		} else {
			begin()
		}
	})
}

// handOver tells the heir. The other replicas are kept until its state is on a quorum.
func (s *Service) handOver(r *recovery, left *remnant, missing string) {
	const tries, eachFor = 8, 2 * time.Second
	config := r.entry.Config
	var try func(left int, then func(*call.Error))
	try = func(left int, then func(*call.Error)) {
		s.lanes.Release(r.group, config, []member.ID{config.Voters[0].Node})
		s.lanes.Send(&route.Call{Group: r.group, Op: route.Touch}, route.Options{Timeout: eachFor, MustExist: true}, func(a *route.Answer) {
			if a.Err == nil || a.Deleted {
				then(nil)
			} else if left > 1 {
				try(left-1, then)
			} else {
				then(a.Err)
			}
		})
	}
	s.lanes.Forget(r.group)
	try(tries, func(err *call.Error) {
		if err != nil {
			r.end(service.Unfinished, "%s. It doesn't answer yet: %s", missing, err.Detail)
			return
		}
		var old []member.ID
		for _, h := range left.held {
			old = append(old, h.Voter.Node)
		}
		slices.Sort(old)
		s.lanes.Release(r.group, config, old)
		r.end(service.WasRecovered, "%s", missing)
	})
}

// votersForRecovery puts regionals beside the heir, in other domains if it can. They would delete their own replicas, so those that have none come first.
// The group's owner then places it as it does any other.
func (s *Service) votersForRecovery(group state.Group, left *remnant, best *core.Holding) (voters []state.VoterID) {
	members, first := s.catalog.Members(), int(directory.Hash(group)>>1)
	domains := map[string]bool{}
	add := func(m *member.Member) {
		voters, domains[cmp.Or(m.Domain, m.Name)] = append(voters, diskOf(*m)), true
	}
	if best != nil {
		add(s.catalog.Member(best.Voter.Node))
	}
	apart := func(m *member.Member) bool { return !domains[cmp.Or(m.Domain, m.Name)] }
	bare := func(m *member.Member) bool {
		return !slices.ContainsFunc(left.held, func(h core.Holding) bool { return h.Voter.Node == m.ID })
	}
	for _, suits := range []func(*member.Member) bool{
		func(m *member.Member) bool { return m.Kind == member.Regional && apart(m) && bare(m) },
		func(m *member.Member) bool { return m.Kind == member.Regional && apart(m) },
		apart,
		func(*member.Member) bool { return true },
	} {
		for i := 0; i < len(members) && len(voters) < recoveredVoters; i++ {
			m := &members[(first%len(members)+i)%len(members)]
			if left.answered[m.ID] && m.Standing == member.Active && m.DiskID != 0 && (m.Kind == member.Regional || !group.System()) && !slices.Contains(voters, diskOf(*m)) && suits(m) {
				add(m)
			}
		}
	}
	return voters
}
