package core

import (
	"slices"

	"tagalong/internal/node/mutant"
	"tagalong/internal/node/rollback"
	"tagalong/internal/node/state"
)

// Only the owner that counts a vote is its witness, and an old disk knows only the config that it holds and the one that it is shown.
// So one of those two must name every owner whose count still matters. Three rules see to that: a learner never wins (win), a new voter
// gets a joint config only when the old voters can't lose it (anchor), and a dropped voter is asked until the change is settled.

// witnesses gives a header's config, with any voters that it has lately dropped.
func witnesses(h *state.Header) *state.Config {
	if len(h.FormerNodes()) == 0 || mutant.On("dropped voter isn't asked") {
		return &h.Config
	}
	all := &state.Config{Number: h.Config.Number, Voters: slices.Clone(h.Config.Voters), Coming: h.Config.Coming}
	for _, node := range h.FormerNodes() {
		all.Voters = append(all.Voters, state.VoterID{Node: node, Incarnation: rollback.AnyDisk})
	}
	return all
}

// vouched reports whether the voter may vote under the header that it holds.
func (r *Replica) vouched() bool {
	return r.vouchedFor(witnesses(&r.Header), r.Header.Born) && r.Sound()
}

// vouchedFor reports whether the voter is known to have forgotten no vote among a config's witnesses.
// One that this run has made for a move needs nobody's word: it has a new serial, so no earlier run can have voted as it.
func (r *Replica) vouchedFor(config *state.Config, born uint64) bool {
	return r.table.vouchedBy(config) && r.surveyed(config, born) || r.table.enlisted[r.Group]
}

func (t *Table) noteEnlistment(r *Replica) {
	if !t.Fresh && !mutant.On("new voter awaits an absent voter's word") {
		t.enlisted[r.Group] = true
	}
}

// endEnlistment forgets that the voter is new once it can vote as any other.
func (r *Replica) endEnlistment() {
	if t := r.table; t.enlisted[r.Group] && !r.Voter.Unsettled() && t.hasWordOf(&r.Header.Config) {
		delete(t.enlisted, r.Group)
	}
}

func (t *Table) hasWordOf(config *state.Config) bool {
	return t.Fresh || t.unheard(config.Voters).none() && t.unheard(config.Next()).none()
}

// excusing is true of a voter that can vote only while enough of its fellows attest to an excuse.
func (r *Replica) excusing() bool {
	return !r.table.hasWordOf(&r.Header.Config) && !r.table.enlisted[r.Group]
}

// vouchedBy reports whether all who could have seen this disk vote among these voters have vouched for it, or are excused.
// Each set of a joint config has its own quorum, and so is judged alone.
func (t *Table) vouchedBy(config *state.Config) bool {
	if mutant.On("vote without the other voters' word") {
		return true
	}
	voters, former := splitFormer(config.Voters)
	ofVoters, ofNext, ofFormer := t.unheard(voters), t.unheard(config.Next()), t.unheard(former)
	return (ofVoters.none() || t.attested(voters, len(voters)/2, ofVoters.Excuse)) &&
		(ofNext.none() || t.attested(config.Next(), len(config.Next())/2, ofNext.Excuse)) &&
		(ofFormer.none() || t.attested(config.Voters, 1, ofFormer.Excuse))
}

// splitFormer takes apart the voters that witnesses gives.
func splitFormer(all []state.VoterID) (voters, former []state.VoterID) {
	n := len(all)
	for n > 0 && all[n-1].Incarnation == rollback.AnyDisk {
		n--
	}
	return all[:n], all[n:]
}

// absence is some voters whose word is lacking, and the excuse that covers them all.
type absence struct {
	voters int
	rollback.Excuse
}

func (a absence) none() bool { return a.voters == 0 }

// unheard asks the voters that have yet to vouch.
func (t *Table) unheard(voters []state.VoterID) absence {
	a := absence{Excuse: rollback.BestExcuse}
	for _, voter := range voters {
		if !t.Guard.Meet(voter.Node, voter.Incarnation) {
			a = absence{a.voters + 1, a.And(t.Guard.Excuse(voter.Node))}
		}
	}
	return a
}

// attested reports whether enough voters attest to an excuse. With this one they must be a majority, so that one of them is a good disk.
func (t *Table) attested(voters []state.VoterID, needed int, excuse rollback.Excuse) bool {
	if mutant.On("one attester is enough among five") {
		needed = 1
	}
	for _, voter := range voters {
		if t.Guard.Attests(voter, excuse) {
			needed--
		}
	}
	return excuse.Ground != rollback.NoExcuse && (needed <= 0 || mutant.On("shutdown record needs nobody's word"))
}

// silent reports whether a voter's word is lacking, and won't come soon.
func (t *Table) silent(voter state.VoterID) bool {
	return !t.Health.Up(voter.Node) && !t.Guard.Meet(voter.Node, voter.Incarnation)
}

// mayAccept reports whether the voter may vote on an owner's update, and whether it need not be wary.
func (r *Replica) mayAccept(u *update) (may, sure bool) {
	own, shown := &r.Header, &u.Header
	if u.Bare {
		shown = own
	}
	named := witnesses(shown)
	// A settled config holds all that earlier voters could testify to, and one of them may be gone for good.
	if shown.Settled() && shown.Config.Number >= own.Config.Number && !mutant.On("former voter's word is awaited") {
		sure = r.vouchedFor(named, shown.Born) && r.Sound()
	} else {
		sure = r.vouched() && r.vouchedFor(named, shown.Born)
	}
	return (sure || r.mayBeWary(named, shown.Born)) && r.mayJoin(named), sure
}

// standAside is for a voter that is damaged, or can't vote for lack of an absent node's word. Calls would keep coming to it, though the others may be a quorum.
func (r *Replica) standAside() {
	t, config := r.table, &r.Header.Config
	able := func(voter state.VoterID) bool { return voter != r.ID && t.Live(voter) }
	awaited := func(voter state.VoterID) bool { return t.silent(voter) || !r.confirmed() && t.absent(voter) }
	mute := slices.ContainsFunc(witnesses(&r.Header).AllVoters(), awaited) && !r.mayVote() && !mutant.On("voter that can't vote holds on")
	if (mute || r.damaged()) && r.Header.Exists() && !r.Changing() && !r.Owns() && t.Now() >= r.deferred().until && config.Quorum(able) {
		r.passToAny(config.AllVoters())
	}
}

// mayReplicateTo reports whether a voter may be sent the owner's latest state.
func (r *Replica) mayReplicateTo(voter state.VoterID) bool {
	l, config := r.lead, &r.Header.Config
	switch {
	case r.ConfigCommitted() || slices.Contains(config.Voters, voter):
		return true
	case config.Has(voter): // an owner on a new voter was itself sent the config
		return l.anchored == l.configSeq || !slices.Contains(config.Voters, r.ID) || mutant.On("new voter gets a joint config first")
	}
	// A learner can't win, so it must never be the only survivor of a ballot: it would refuse every candidate that asks it.
	return mutant.On("learner outruns the voters")
}

// anchor notes when a majority of the old voters holds a joint config, and the stored count to that is stored.
// No candidate that has never heard of the new voters can win from then on.
func (r *Replica) anchor() {
	t, l, seq := r.table, r.lead, r.lead.configSeq
	if !r.Header.Config.Joint() || l.anchored == seq {
		return
	}
	if r.held(&state.Config{Voters: r.Header.Config.Voters}) < seq {
		return
	}
	if l.urgent() {
		t.Hurry(t.Guard.Witnessed())
	}
	if l.anchoring != seq {
		l.anchoring = seq
		t.AwaitLazily(t.Guard.Witnessed(), func() {
			if l.anchored = max(l.anchored, seq); r.lead == l {
				r.atEndOfTurn()
			}
		})
	}
}
