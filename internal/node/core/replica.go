package core

import (
	"cmp"
	"time"
	"unsafe"

	"tagalong/internal/member"
	"tagalong/internal/node/directory"
	"tagalong/internal/node/keyspace"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/state"
	"tagalong/internal/node/turn"
	"tagalong/internal/wire"
)

// Voter is what a replica stores besides its keys.
type Voter struct {
	Promised state.Ballot
	ID       state.VoterID
	hash     uint32 // of its record on disk, or zero
	// MintedUnder is the config number at which the voter was last asked to join. Only a later config can show that it is no longer needed.
	MintedUnder uint64
	OwnedRun    uint64        // the run that leads Promised, if this node does: ownership outlasts eviction but not a restart
	AgeZero     time.Duration // on that run's clock, when the group's Age was zero
	WakeAt      int64         // its place in the wake index, or zero
	// Confirmed is the disk's count of breaks when the voter was last known to have forgotten nothing (survey.go).
	Confirmed uint32
	Pins      int32 // while above zero, its Replica stays resident. It isn't stored, and lies here to fill a gap
	Mirror
}

// Code implements wire.Value.
func (s *Voter) Code(c *wire.Coder) {
	s.Promised.Code(c)
	s.ID.Code(c)
	wire.Uint(c, &s.MintedUnder)
	wire.Uint(c, &s.OwnedRun)
	wire.Int(c, &s.AgeZero)
	wire.Int(c, &s.WakeAt)
	s.Mirror.Code(c)
	if wire.More(c, s.Confirmed != 0) {
		wire.Uint(c, &s.Confirmed)
	}
}

// Replica is a resident voter. Only this package changes its Voter. It fits 512 bytes, past which Go would take 576.
type Replica struct {
	Voter
	Group    state.Group
	Listener unsafe.Pointer // the listener's own. An interface would push a replica out of its size class

	table    *Table
	lead     *leadership
	campaign *campaign
	heard    *hearsay // nil when there is none
	lastStep slot     // in the history

	dirty                                  turn.Mark // covers its last write
	used                                   time.Duration
	before, after                          *Replica // in order of use
	unsaved, pending, active, countedOwned bool
	dropped, hedging                       bool
	follows                                bool  // it has been sent an update that it could answer
	idleTicks                              uint8 // that it may let pass
}

// hearsay is what a voter has been told, and needn't store.
type hearsay struct {
	ballot    state.Ballot // the highest that others have named, if that was above the promise
	leftOutOf uint64       // a config in the directory that lacks this voter; it doesn't stand with an older one
	bid       *heldBid     // may be nil
	deferral  deferral
	sleeps    bool // a wake in this turn has set the next
}

// deferral keeps a voter that has given way to another candidate from outbidding it at once, and so for ever.
type deferral struct {
	to    member.ID
	until time.Duration
}

func (r *Replica) deferred() deferral {
	if r.heard == nil {
		return deferral{}
	}
	return r.heard.deferral
}

func (r *Replica) hearsay() *hearsay {
	if r.heard == nil {
		r.heard = new(hearsay)
	}
	return r.heard
}

// Keys reads the replica's newest state, which may not be committed.
func (r *Replica) Keys() state.Keys { return (*replicaKeys)(r) }

type replicaKeys Replica

func (r *replicaKeys) InSlot() state.Slot { return r.Slot }

func (r *replicaKeys) Get(key string) ([]byte, bool) { return r.table.Store.Get(r.Slot, key) }

func (r *replicaKeys) Scan(from, to string, visit func(key, value []byte) bool) {
	r.table.Store.Scan(r.Slot, from, to, visit)
}

// Owns reports whether this node may run the group's calls.
func (r *Replica) Owns() bool { return r.lead != nil && !r.lead.handed }

// MayWrite is Owns, and is also true while a call is being drafted into this voter's bid.
func (r *Replica) MayWrite() bool { return r.Owns() || r.draftedBid() != nil }

// Changing reports whether a takeover or handoff is under way here. Listener.RoleChanged follows.
func (r *Replica) Changing() bool { return r.campaign != nil || r.Parting() }

// Parting reports whether the voter has ceased to own the group, and has yet to send the handoff.
func (r *Replica) Parting() bool { return r.lead != nil && r.lead.parting }

// Dropped reports whether the voter has been deleted.
func (r *Replica) Dropped() bool { return r.dropped }

// Leader is the highest ballot known here. Its Owner is the best guess at the group's owner.
func (r *Replica) Leader() state.Ballot {
	if r.heard == nil {
		return r.Promised
	}
	return higher(r.Promised, r.heard.ballot)
}

// higher breaks ties too, since a hint can equal a real ballot, and two voters that disagreed would pass calls to and fro.
func higher(a, b state.Ballot) state.Ballot {
	if cmp.Or(a.Compare(b), cmp.Compare(a.Owner, b.Owner)) < 0 {
		return b
	}
	return a
}

// Hear notes a ballot that another voter has named.
func (r *Replica) Hear(b state.Ballot) {
	if leader := r.Leader(); higher(leader, b) != leader {
		r.hearsay().ballot = b
	}
}

// Live reports whether a voter is believed able to answer.
func (t *Table) Live(voter state.VoterID) bool { return t.Health.Up(voter.Node) && !t.Retired(voter) }

// QuorumInReach reports whether enough voters are believed able to answer.
func (r *Replica) QuorumInReach() bool { return r.electorate().Quorum(r.table.Live) }

// save stores the voter at the end of the turn, together with the keys that the turn has changed.
func (r *Replica) save() {
	r.unsaved, r.dirty = true, r.table.DirtyLazily()
	r.atEndOfTurn()
}

func (r *Replica) atEndOfTurn() {
	if !r.pending {
		r.pending = true
		r.table.Stir()
		r.table.pending = append(r.table.pending, r)
	}
}

func (r *Replica) atNextTick() {
	r.idleTicks = 0
	if !r.active {
		r.active = true
		r.table.active = append(r.table.active, r)
	}
}

func (r *Replica) flush() {
	if r.lead != nil {
		r.flushLead()
	}
	r.pending = false
	if !r.unsaved || r.dropped {
		return
	}
	r.assert(promiseCovers, !r.Promised.Less(r.Header.Position.Ballot))
	r.unsaved = false
	r.shedFloors()
	r.endEnlistment()
	r.indexWake()
	r.countOwned(r.Promised.Owner == r.table.Self)
	t := r.table
	t.resident.shareVoters(&r.Header.Config)
	t.fellows.add(&r.Header.Config)
	t.failing.note(r.Group, r.Header.Failing)
	t.key, t.record = keyspace.Voter.AppendKey(t.key[:0], string(r.Group)), t.coder.Append(t.record[:0], &r.Voter)
	t.Disk.Set(t.key, t.record)
	r.rehash(state.Hash(t.key, t.record))
	if r.Sound() || mutant.On("damaged keys are read") {
		t.Listener.Stored(r)
	}
}

func (r *Replica) countOwned(owned bool) {
	if owned && !r.countedOwned {
		r.table.Store.Owned++
	} else if !owned && r.countedOwned {
		r.table.Store.Owned--
	}
	r.countedOwned = owned
}

func (r *Replica) tick() (more bool) {
	if r.dropped || r.idleTicks == idleForGood {
		return false
	}
	if r.idleTicks > 0 {
		r.idleTicks--
		return true
	}
	if r.campaign != nil {
		r.tickCampaign()
	}
	if r.Owns() && r.mustRevoke() {
		r.endChange(r.lead)
		r.setConfig(r.Header.Config.TakenBack())
	}
	if r.lead != nil {
		r.tickLead()
	}
	r.planTicks()
	return r.idleTicks != idleForGood
}

// busy is false only if the replica can be loaded again as it is, all of it synced.
func (r *Replica) busy() bool {
	return r.Pins > 0 || r.pending || r.active || r.dirty > r.table.Synced() || r.deferredLately() || r.hasLargeCopies() ||
		r.intake != nil && r.table.Now()-r.used < transferTimeout
}

// deferredLately is true while the voter must remember whom it has asked to stand, so as to ask another if that was in vain.
func (r *Replica) deferredLately() bool {
	return r.deferred().to != 0 && r.table.Now() < r.deferred().until+5*campaignTimeout && !mutant.On("evicted voter always asks the nearest")
}

// promise raises the voter's promise, which ends any lower leadership of its own.
func (r *Replica) promise(b state.Ballot) {
	if !r.Promised.Less(b) {
		return
	}
	r.Promised, r.OwnedRun = b, 0
	r.save()
	if r.Owns() {
		r.stepDown()
	}
	if r.campaign != nil && r.campaign.ballot.Less(b) {
		r.endCampaign()
	}
}

// drop deletes the voter and its keys.
func (r *Replica) drop(config state.Config) {
	t := r.table
	r.retire()
	r.dropped = true
	r.redeem()
	delete(t.enlisted, r.Group)
	delete(t.vetted, r.Group)
	delete(t.surveys.of, r.Group)
	t.failing.note(r.Group, false)
	r.shedFloors()
	r.setWake(0)
	r.countOwned(false)
	r.Discard(t.Store)
	t.Store.Voters--
	t.Disk.Delete(keyspace.Voter.Key(string(r.Group)))
	r.rehash(0)
	if _, first := r.ID.Begins(); r.Group == directory.Root {
		t.buryRoot(config.Number)
	} else if first {
		t.bury(r.Group, r.generation())
	}
	t.forget(r)
	t.Listener.Dropped(r, config)
}
