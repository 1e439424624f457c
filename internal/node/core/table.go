// Package core keeps each group's state in one order across its voters: Paxos on the whole state, with changes on the wire.
//
// There is no log, and nothing runs for an idle group. One voter, the owner, writes (lead.go) and replicates to the others (replicate.go),
// which take what it sends (accept.go). Ownership changes by takeover (election.go, bid.go) or by handoff (handoff.go),
// and voters change through a joint config (reconfigure.go). Non-voting copies are sent what has committed (copies.go).
package core

import (
	"math"
	"strings"
	"time"

	"tagalong/internal/env"
	"tagalong/internal/member"
	"tagalong/internal/node/frames"
	"tagalong/internal/node/keyspace"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/quota"
	"tagalong/internal/node/reuse"
	"tagalong/internal/node/shared"
	"tagalong/internal/node/state"
	"tagalong/internal/node/turn"
	"tagalong/internal/service"
	"tagalong/internal/wire"
)

const (
	// A node at work keeps its idle groups longer: an outage needs thousands at once, and reading them back delays its calls.
	idleResidence, residenceAtWork = 3 * time.Minute, time.Hour
	unusedPerTick                  = 256 // are evicted at most, since all may be due at once when work ends

	recencyGrain = 100 * time.Millisecond // a replica that was used this lately keeps its place in the order of use
	replicaBytes = 1500                   // with its leadership and its listener
)

// Listener runs calls on the groups that the table owns.
type Listener interface {
	// RoleChanged says that a replica became the owner, ceased to be, or gave up a takeover.
	RoleChanged(r *Replica)
	// Reconfigured says that the owner's config has changed, or that one of its voters is gone.
	Reconfigured(r *Replica)
	// Parting gives what the next owner should know, and Arrived is given it.
	Parting(r *Replica, to member.ID) []byte
	Arrived(r *Replica, move state.Move, note []byte)
	// Welcome says whether the node will take a voter of the group, and whether it is ready to run its calls.
	Welcome(group state.Group) (willing, ready bool)
	// Doubt says that the replica may have lost its voter.
	Doubt(r *Replica)
	// MintedBeforeThisRun is true of a minted name that the disk could have forgotten.
	MintedBeforeThisRun(group state.Group) bool
	// MustList is true of a minted name in whose group this node may vote only once the directory has it.
	MustList(group state.Group) bool
	// MayBearUnlisted is true of a minted name only until this node could have said that it is unused.
	MayBearUnlisted(group state.Group) bool
	// EverFed reports whether any version of the group's function has a feed.
	EverFed(group state.Group) bool
	// Vet asks the directory whether the voter's group has moved on.
	Vet(r *Replica)
	// Touch sees to it that the group has an owner.
	Touch(group state.Group)
	// Stored says that the voter has changed, and has been written to the disk.
	Stored(r *Replica)
	// Dropped says that the node has deleted its voter.
	Dropped(r *Replica, config state.Config)
}

// Copies holds a node's non-voting copies.
type Copies interface {
	// Mirror gives the group's copy, or nil.
	Mirror(group state.Group) *Mirror
	// Advanced says that the copy holds a later state.
	Advanced(group state.Group)
}

// Counters count from the start of the run.
type Counters struct{ Handoffs, Takeovers, Evictions, BytesCopied uint64 }

// Table is a lane's voters. Those in use are resident; the rest cost only disk.
type Table struct {
	shared.View

	Store      *state.Store
	Listener   Listener
	Copies     Copies
	Lines      state.Lines
	Prefetcher env.Prefetcher // the disk, if it is one
	Counters
	Snapshots    service.Snapshots
	TakenOver    map[string]uint64 // by Cause
	Moved        Moved
	SkipsSurveys bool // in the simulator

	resident           residents
	history            history
	bytes, inTails     quota.Sum  // the second is part of the first
	budget             int64      // of all lanes
	pending            []*Replica // with work for the end of this turn
	active             []*Replica // with work for the next tick
	outsized           []outsized
	returns            returns
	backstops          []dueBackstop // in order of time
	floors             notes[floor, *floor]
	vetted             map[state.Group]vetting
	enlisted           map[state.Group]bool // see vouchedFor
	due                dueVoters
	hedges             hedges
	secondHand         secondHand
	surveys            surveys
	checks             checks
	clearing           clearing
	updateChores       updateChores
	prefetches         prefetches
	ownWrites          ownWrites
	shortcutWrites     notes[inFlight, *inFlight]
	releaseAt          time.Duration
	lastAsk            uint64
	nextWake, lastWake int64
	lookahead          []byte // the key in the wake index to go on from
	siblings           *[]*Table
	changes            quota.Sum // of voters, under way
	tickedAt           time.Duration

	// Every write would otherwise allocate these.
	coder        wire.Coder
	outgoing     update
	justUpdated  justUpdated
	key, record  []byte
	spareHeaders reuse.Stack[state.Header]
	spareDrafts  reuse.Stack[state.Draft]
	outgoingAck  ack

	fellows fellows
	failing failingVoters
}

// NewTable opens a node's voters. The caller sets Listener and Copies before the turn ends.
func NewTable(view shared.View, memoryBytes int64) *Table {
	t := &Table{
		View:  view,
		Store: state.OpenStore(view.Disk), budget: memoryBytes, tickedAt: view.Now(), lastWake: math.MaxInt64,
	}
	t.failing = failingVoters{names: map[state.Group]bool{}, whole: t.Store.Voters == 0}
	t.siblings = turn.Siblings(view.Agenda, t)
	t.Store.Join((*t.siblings)[0].Store, t.Lanes)
	t.Share("resident groups", &t.bytes)
	t.Share("tails", &t.inTails)
	t.Share("changes of voters", &t.changes)
	t.Snapshots, t.TakenOver = service.Snapshots{}, map[string]uint64{}
	t.hedges.slow, t.hedges.lagging = map[member.ID]time.Duration{}, map[member.ID]time.Duration{}
	t.vetted, t.enlisted = map[state.Group]vetting{}, map[state.Group]bool{}
	t.surveys.of = map[state.Group]*survey{}
	frames.Handle(view.Links.Inbox, heard(t, t.onPoll))
	frames.Handle(view.Links.Inbox, heard(t, t.onPolled))
	t.updateChores.of = map[state.Group][]func(){}
	t.secondHand.table = t
	t.returns.open(t)
	frames.Handle(view.Links.Inbox, heard(t, t.secondHand.onLagCheck))
	t.openChecks()
	t.openFloors()
	t.openShortcutWrites()
	frames.HandleInPlace(view.Links.Inbox, heard(t, t.receiveUpdate))
	frames.HandleInPlace(view.Links.Inbox, heard(t, t.onAck))
	frames.Handle(view.Links.Inbox, heard(t, t.onPrepare))
	frames.Handle(view.Links.Inbox, heard(t, t.onPromise))
	frames.Handle(view.Links.Inbox, heard(t, t.onNudge))
	frames.Handle(view.Links.Inbox, heard(t, t.onLastSteps))
	frames.Handle(view.Links.Inbox, heard(t, t.onHandoff))
	frames.Handle(view.Links.Inbox, heard(t, t.onEnlist))
	frames.Handle(view.Links.Inbox, heard(t, t.onEnlisted))
	frames.Handle(view.Links.Inbox, heard(t, t.onRelease))
	frames.Handle(view.Links.Inbox, heard(t, t.onReleased))
	return t
}

// Resident gives the group's replica if it is in memory.
func (t *Table) Resident(group state.Group) *Replica { return t.resident.get(group) }

// Residents counts the replicas in memory.
func (t *Table) Residents() int { return t.resident.count }

// Get gives the group's replica, or nil if the node has no voter of it. It stays valid until the turn ends, or while it is pinned.
func (t *Table) Get(group state.Group) *Replica {
	if r := t.resident.get(group); r != nil {
		if t.tickedAt-r.used >= recencyGrain {
			r.used = t.tickedAt
			t.resident.touch(r)
		}
		return r
	}
	key := keyspace.Voter.Key(string(group))
	value, ok := t.Disk.Get(key)
	if !ok {
		return nil
	}
	r := t.newReplica(group)
	wire.MustDecode(value, &r.Voter)
	r.hash, r.countedOwned = state.Hash(key, value), r.Promised.Owner == t.Self
	t.admit(r)
	if !t.Store.Checked(r.Slot) && !mutant.On("loaded replica isn't checked") {
		r.check()
	}
	if r.OwnedRun == t.Run || mutant.On("ballot survives a restart") && r.OwnedRun != 0 {
		r.resume()
	}
	return r
}

// newReplica clones the name, which may be part of a frame.
func (t *Table) newReplica(group state.Group) *Replica {
	return &Replica{table: t, Group: state.Group(strings.Clone(string(group)))}
}

func (t *Table) admit(r *Replica) {
	r.used = t.tickedAt
	t.resident.add(r)
	t.bytes.Add(replicaBytes)
}

func (t *Table) create(group state.Group, serial uint32, mintedUnder uint64) *Replica {
	r := t.newReplica(group)
	r.ID = state.VoterID{Node: t.Self, Incarnation: t.Guard.Incarnation(), Serial: serial}
	r.MintedUnder, r.Slot = mintedUnder, t.Store.NewSlot()
	if r.Confirmed = t.Guard.UncleanStarts(); serial == r.generation().BirthSerial() && r.Confirmed > 0 {
		r.Confirmed = neverConfirmed // the disk may have had it before
	}
	if r.generation() > 0 {
		t.bury(group, r.generation()-1)
	}
	t.Store.Voters++
	t.admit(r)
	r.save()
	return r
}

// voter finds the replica that a message is addressed to. A birth voter comes into being here, once.
func (t *Table) voter(group state.Group, id state.VoterID) *Replica {
	generation, _ := id.Begins()
	if r := t.getSince(group, generation); r != nil {
		if r.ID != id {
			return nil
		}
		return r
	}
	if mutant.On("wiped voter votes") && id.Node == t.Self && id.Incarnation < t.Guard.Incarnation() {
		r := t.create(group, id.Serial, 1)
		r.ID = id
		return r
	}
	if id != t.birthVoter(generation) {
		return nil
	}
	if t.buried(group, generation) && !mutant.On("late birth recreates a voter") {
		return nil
	}
	return t.create(group, id.Serial, generation.Floor()+1)
}

// Birth gives this node's voter of a group whose first header the directory or its name gives, or nil if it has none.
func (t *Table) Birth(group state.Group, first state.Header) *Replica {
	if r := t.getSince(group, first.Config.Generation()); r != nil && r.Header.Exists() {
		return r
	}
	id := t.birthVoter(first.Config.Generation())
	if !first.Config.Has(id) {
		return nil
	}
	r := t.voter(group, id)
	if r == nil || r.Emptied() { // which has been born before
		return nil
	}
	r.Header = first
	r.save()
	if first.Config.Voters[0] == id {
		r.leadFirstBallot()
	}
	return r
}

// ask numbers a question to other voters. Numbers are times, so that an answer also tells how fresh it is.
func (t *Table) ask() uint64 {
	t.lastAsk = max(t.lastAsk+1, uint64(t.Now()))
	return t.lastAsk
}

// Retired reports whether the voter's disk has been replaced or removed. A copy is tied to no disk.
func (t *Table) Retired(voter state.VoterID) bool {
	return voter.Serial != copySerial && t.Guard.Retired(voter.Node, voter.Incarnation)
}

// Flush stores and sends what this turn has changed, and reports whether there was anything.
func (t *Table) Flush() bool {
	worked := len(t.pending) > 0
	for i := 0; i < len(t.pending); i++ { // a flush may add to them
		t.pending[i].flush()
	}
	clear(t.pending)
	t.pending = t.pending[:0]
	return worked
}

// Tick resends what is unanswered and evicts what is idle.
func (t *Table) Tick() {
	t.tickedAt = t.Now()
	turn.Visit(&t.active, func(r *Replica) bool {
		r.active = r.tick()
		return r.active
	})
	t.tickReleases()
	t.tickPrefetches()
	t.tickChecks()
	t.tickSurveys()
	t.Evict()
}

// Evict drops replicas from memory while they are too many or long unused. An evicted owner is still the owner.
func (t *Table) Evict() {
	residence := residenceAtWork
	if t.Health.Unneeded() {
		residence = idleResidence
	}
	for tries, unused := t.resident.count, unusedPerTick; tries > 0; tries-- {
		r := t.resident.first
		if unused--; !t.OverBudget() && (t.Now()-r.used < residence || unused < 0) {
			return
		}
		if r.busy() {
			t.resident.touch(r)
			tries -= 64 // don't go round and round when all are busy
			continue
		}
		t.forget(r)
		t.Evictions++
	}
}

// OverBudget reports whether resident groups take more memory than they may, and this lane has over its part of what tails leave.
func (t *Table) OverBudget() bool {
	return int64(t.bytes.Total()) > t.budget && int64((t.bytes.Own()-t.inTails.Own())*t.Lanes) > t.budget-t.tailBytes()
}

func (t *Table) forget(r *Replica) {
	r.dropTail()
	r.abandon(t.Store)
	r.lead = nil
	t.resident.remove(r)
	t.bytes.Add(-replicaBytes)
}

// Recent visits the n replicas that were used last, latest first. Visit must not use the table.
func (t *Table) Recent(n int, visit func(*Replica)) {
	for r := t.resident.last; r != nil && n > 0; r, n = r.before, n-1 {
		visit(r)
	}
}

// Review is Recent as a chore, which replaces any that is under way. It skips the replicas that are used meanwhile.
func (t *Table) Review(n int, visit func(*Replica)) {
	const atOnce = 64
	s := &t.resident
	s.reviewed, s.reviews = s.last, s.reviews+1
	this := s.reviews
	t.AddChore("", func() bool {
		for until := n - atOnce; n > until && s.reviewed != nil && s.reviews == this; n-- {
			r := s.reviewed
			s.reviewed = r.before
			visit(r)
		}
		return n > 0 && s.reviewed != nil && s.reviews == this
	})
}

// Scan visits up to limit stored voters from a group on, and gives the group to go on from, or "" at the end. Visit must not use the table.
func (t *Table) Scan(from state.Group, limit int, visit func(state.Group, *Voter)) (next state.Group) {
	t.Disk.Scan(keyspace.Voter.Key(string(from)), keyspace.Voter.End(), func(key, value []byte) bool {
		if limit--; limit < 0 {
			next = state.Group(key[1:])
			return false
		}
		var voter Voter
		wire.MustDecode(value, &voter)
		visit(state.Group(key[1:]), &voter)
		return true
	})
	return next
}
