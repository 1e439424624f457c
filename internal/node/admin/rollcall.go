package admin

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/node/catalog"
	"tagalong/internal/node/directory"
	"tagalong/internal/node/minted"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/state"
	"tagalong/internal/node/turn"
	"tagalong/internal/wire"
)

// A group with a minted name answers calls before the directory has heard of it. Whoever must know of all groups calls the roll, in which
// each node enters the unlisted groups that it has voters of. Any voter may, quorum or none, since the entry follows from the name.
const (
	rollCallTries = 3
	enteredAtOnce = 128
)

// rollCall asks a node to enter a function's unlisted groups, once it has a version of the catalog and could vote among the voters.
type rollCall struct {
	Function string // empty for all
	Catalog  uint64
	Voters   []state.VoterID // may be none
}

func (r *rollCall) Code(c *wire.Coder) {
	wire.String(c, &r.Function)
	wire.Uint(c, &r.Catalog)
	wire.Slice(c, &r.Voters)
}

func (s *Service) roll() []member.Member {
	return slices.DeleteFunc(slices.Clone(s.catalog.Members()), func(m member.Member) bool { return m.Standing == member.Removed })
}

// callRoll asks some members. It gives those that didn't answer, and the function's birthplaces that have voters on them.
func (s *Service) callRoll(function string, members []member.Member, done func(silent []member.Member, _ []catalog.Birthplace, _ *call.Error)) {
	s.canvass(function, nil, disksOf(members), func(answered func(state.VoterID) bool) {
		silent := slices.DeleteFunc(members, func(m member.Member) bool { return answered(diskOf(m)) })
		s.catalog.BirthplacesOn(function, disksOf(silent), func(places []catalog.Birthplace, err *call.Error) { done(silent, places, err) })
	})
}

// enterAll has the directory told of a function's groups on some members. It gives the nodes out of reach that may hold one which has answered a call, and is yet to be entered.
func (s *Service) enterAll(function string, members []member.Member, done func(hiding []member.Member, _ *call.Error)) {
	s.callRoll(function, members, func(silent []member.Member, places []catalog.Birthplace, err *call.Error) {
		if len(places) == 0 || mutant.On("list does without a quorum of first voters") {
			done(nil, err)
			return
		}
		// Such a group is on most of its first voters, but an answer from an old disk doesn't count.
		var unheard []catalog.Birthplace
		each := all(len(places), func(*call.Error) {
			done(slices.DeleteFunc(silent, func(m member.Member) bool { return !votingAt(unheard, m) }), nil)
		})
		for _, place := range places {
			asked := slices.DeleteFunc(s.survivors(place.Voters), func(voter state.VoterID) bool { return slices.Contains(disksOf(silent), voter) })
			s.canvass(function, place.Voters, asked, func(answered func(state.VoterID) bool) {
				if first := (state.Config{Voters: place.Voters}); !first.Quorum(func(voter state.VoterID) bool { return answered(voter) || s.closedForGood(voter) }) {
					unheard = append(unheard, place)
				}
				each(nil)
			})
		}
	})
}

// closedForGood is false of a disk whose drain may yet be undone.
func (s *Service) closedForGood(voter state.VoterID) bool {
	return s.lanes.Retired(voter) && s.catalog.Closed(voter) && !mutant.On("a drained disk counts as silent")
}

// canvass calls the roll of some disks.
func (s *Service) canvass(function string, among, disks []state.VoterID, done func(answered func(state.VoterID) bool)) {
	question, answered := wire.Encode(&rollCall{function, s.mesh.Links.CatalogVersion, among}), map[state.VoterID]bool{}
	each := all(len(disks)+1, func(*call.Error) { done(func(voter state.VoterID) bool { return answered[voter] }) })
	var ask func(disk state.VoterID, tries int)
	ask = func(disk state.VoterID, tries int) {
		s.mesh.Health.Probe(disk.Node)
		s.ask(s.mesh.Links.Name(disk.Node), &query{Body: question, RollCall: true}, func(answer []byte, _ *call.Error) {
			var speaker state.VoterID
			if answered[disk] = wire.Decode(answer, &speaker) == nil && speaker == disk; !answered[disk] && tries > 1 && s.mesh.Health.Up(disk.Node) {
				ask(disk, tries-1)
			} else {
				each(nil)
			}
		})
	}
	for _, disk := range disks {
		ask(disk, rollCallTries)
	}
	each(nil)
}

// heldRollCall waits until this node can answer it.
type heldRollCall struct {
	rollCall
	until  time.Duration
	answer func([]byte)
}

// onRollCall answers with this node's disk, or with nothing if it can't speak for that.
func (s *Service) onRollCall(question []byte, answer func([]byte)) {
	r := &heldRollCall{until: s.mesh.Now() + queryTimeout/2, answer: answer}
	if wire.Decode(question, &r.rollCall) == nil && !s.answerRollCall(r) {
		s.queries.rollCalls = append(s.queries.rollCalls, r)
	}
}

func (s *Service) tickRollCalls() {
	turn.Visit(&s.queries.rollCalls, func(r *heldRollCall) bool { return !s.answerRollCall(r) })
}

func (s *Service) answerRollCall(r *heldRollCall) (done bool) {
	current := s.mesh.Links.CatalogVersion >= r.Catalog && s.catalog.Durable() || mutant.On("roll call is answered by an old catalog")
	if !current || !s.lanes.MayVoteAmong(r.Voters) && !mutant.On("old disk answers a roll call") {
		if done = s.mesh.Now() > r.until; done {
			r.answer(nil)
		}
		return done
	}
	s.enter(s.lanes.Unlisted(r.Function), func(err *call.Error) {
		if err != nil {
			r.answer(nil)
		} else {
			r.answer(wire.Encode(&state.VoterID{Node: s.mesh.Self, Incarnation: s.mesh.Guard.Incarnation, Serial: state.BirthSerial}))
		}
	})
	return true
}

// enter puts groups with minted names in the directory, unless they are there.
func (s *Service) enter(groups []state.Group, done func(*call.Error)) {
	batch := groups[:min(len(groups), enteredAtOnce)]
	if len(batch) == 0 {
		done(nil)
		return
	}
	each := all(len(batch), func(err *call.Error) {
		if err != nil {
			done(err)
		} else {
			s.enter(groups[len(batch):], done)
		}
	})
	for _, group := range batch {
		birth, _ := minted.Parse(group)
		request := &directory.Request{Group: group, Entry: *directory.MintedEntry(group, birth)}
		s.lanes.Consult(directory.Birth, request, queryTimeout*3/4, func(_ *directory.Entry, err *call.Error) { each(err) })
	}
}

// diskOf gives the voter that a member has of a group that is born on it.
func diskOf(m member.Member) state.VoterID {
	return state.VoterID{Node: m.ID, Incarnation: m.Incarnation, Serial: state.BirthSerial}
}

func disksOf(members []member.Member) (disks []state.VoterID) {
	for _, m := range members {
		disks = append(disks, diskOf(m))
	}
	return disks
}

func votingAt(places []catalog.Birthplace, m member.Member) bool {
	return slices.ContainsFunc(places, func(p catalog.Birthplace) bool { return slices.Contains(p.Voters, diskOf(m)) })
}

// namesOf names the first few.
func namesOf(members []member.Member) string {
	const few = 8
	var names []string
	for _, m := range members[:min(len(members), few)] {
		names = append(names, m.Name)
	}
	if len(members) > few {
		names = append(names, "and more")
	}
	return strings.Join(names, ", ")
}

// all gives a function that, at the last of so many calls, tells done of the first error.
func all(calls int, done func(*call.Error)) func(*call.Error) {
	var first *call.Error
	return func(err *call.Error) {
		first = cmp.Or(first, err)
		if calls--; calls == 0 {
			done(first)
		}
	}
}
