package rollback

import (
	"time"

	"tagalong/internal/member"
	"tagalong/internal/node/frames"
	"tagalong/internal/node/keyspace"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/state"
	"tagalong/internal/wire"
)

// A node that stops cleanly ends its disk with a shutdown record, which names the peers that were away. The disk then holds all that
// they can have seen, so the next run needs no word from them. But a copy has the shutdown record too, and another run may have used it.
// So no run votes until the voters that were present have stored its count, and any one of them then exposes the copy.

type shutdownRecord struct {
	peers []attendance
	// The disk must have reached the watermark of one of these runs. Both are zero after a clean stop.
	needs, orNeeds uint64
	trusted        bool // its run made no early promise (trusted.go)
}

type attendance struct {
	peer     member.ID
	cleared  bool // it knew of no later disk than the run began with
	away     bool
	presence // zero if it can't attest
	// An excuse may be passed on from run to run, but only a disk that was present all that time can attest to it.
	excuseAge, presentAge uint32 // in earlier shutdown records
}

// presence is the disk that has answered, and its run. A peer that is still in that run has not been put back since.
// One that is away has no disk, and Excuse.left in the place of its run.
type presence struct {
	disk uint32
	run  uint64
}

func (f *shutdownRecord) Code(c *wire.Coder) {
	wire.Slice(c, &f.peers)
	if wire.Fixed64(c, &f.needs); wire.More(c, true) {
		wire.Fixed64(c, &f.orNeeds)
		for i := range f.peers {
			wire.Uint(c, &f.peers[i].excuseAge)
			wire.Uint(c, &f.peers[i].presentAge)
		}
		if wire.More(c, f.trusted) {
			wire.Flags(c, &f.trusted)
		}
	}
}

func (a *attendance) Code(c *wire.Coder) {
	wire.Fixed32(c, &a.peer)
	wire.Flags(c, &a.cleared, &a.away)
	wire.Uint(c, &a.disk)
	wire.Fixed64(c, &a.run)
}

// note asks a peer that has vouched for this run to store its count, or says that it has.
type note struct {
	stored  bool
	leaving bool // it is a roll call
}

func (*note) Kind() wire.Kind      { return wire.Note }
func (n *note) Code(c *wire.Coder) { wire.Flags(c, &n.stored, &n.leaving) }

// storedShutdownRecord gives the last run's, or nil.
func (g *Guard) storedShutdownRecord() *shutdownRecord {
	value, ok := g.turns.Disk.Get(keyspace.ShutdownRecord.Start())
	if !ok {
		return nil
	}
	last := new(shutdownRecord)
	wire.MustDecode(value, last)
	return last
}

// openShutdownRecord uses the shutdown record up. No frame leaves before that is durable.
// Whole is the last run, if the disk holds all that it has said.
func (g *Guard) openShutdownRecord(last *shutdownRecord, whole uint64) {
	if last == nil {
		return
	}
	if mutant.On("crash needs no watermark") {
		whole = last.needs
	}
	g.stoppedCleanly = last.needs == 0 && (!g.copied || whole != 0 && !mutant.On("whole copy has no excuses"))
	if g.stoppedCleanly || whole != 0 && (last.needs == whole || last.orNeeds == whole) {
		// A disk that may ever have gone back could have forgotten a peer, and the groups that it owned.
		if whole != 0 && g.UncleanStarts() == 0 && !mutant.On("strangers have no excuse") {
			g.strangers = Excuse{Ground: ByWatermark}
		}
		for _, a := range last.peers {
			p := g.peer(a.peer)
			p.presentAs, p.presentAge = a.presence, a.presentAge
			switch {
			case !a.cleared:
			case a.away && last.needs == 0:
				if p.excuse = (Excuse{WasAway, a.excuseAge, a.run}); whole != 0 && a.run != 0 && !mutant.On("a peer that was away never attests") {
					p.presentAs = presence{disk: p.storedCount.incarnation}
				}
			case last.trusted && mutant.On("trusted disk spares the hearing"):
				p.excuse = Excuse{Ground: WasAway, age: a.excuseAge}
			case whole != 0 && !mutant.On("watermark excuses nobody"):
				p.excuse = Excuse{Ground: ByWatermark, age: a.excuseAge}
			}
		}
	}
	if !mutant.On("shutdown record outlasts its run") {
		g.turns.Disk.Delete(keyspace.ShutdownRecord.Start())
	}
}

func (g *Guard) onNote(from frames.Sender, n *note) {
	if !mutant.On("run leaves no trace") {
		g.witness(from)
	}
	p := g.peer(from.ID)
	if n.leaving {
		p.leftAt, p.leftRun = g.turns.Now(), from.Run
	} else if from.Run != p.leftRun && !mutant.On("a peer that is back is still restarting") {
		p.leftAt = 0
	}
	if n.stored {
		p.heardAs = presence{from.Incarnation, from.Run}
		if !p.noted || p.notedBy.disk != p.heardAs.disk {
			p.noted, p.notedBy, g.shutdownRecordStale = true, p.heardAs, true
		}
		return
	}
	g.turns.Await(g.witnessed, func() {
		if g.net.Send(from.ID, &note{stored: true}); n.leaving && !p.noted {
			g.net.Send(from.ID, &note{}) // so that it can be present at this node's own stop
		}
	})
}

// Excuse is why a peer can have seen nothing that the disk lacks. It stands in for its word only beside voters that Attest.
type Excuse struct {
	Ground Ground
	age    uint32 // the shutdown records that have passed it on
	left   uint64 // when the peer stopped cleanly, by the last run's clock, or zero
}

// Ground is what an excuse rests on.
type Ground uint8

// The grounds, from the weakest.
const (
	NoExcuse    Ground = iota
	ByWatermark        // which counts only after the hearing, since a machine may be put back with its memory
	WasAway            // at a clean stop
)

// BestExcuse needs no more than any other.
var BestExcuse = Excuse{Ground: WasAway}

// And gives the excuse that needs all that either does.
func (e Excuse) And(other Excuse) Excuse {
	return Excuse{min(e.Ground, other.Ground), max(e.age, other.age), max(e.left, other.left)}
}

// Excuse gives a peer's.
func (g *Guard) Excuse(id member.ID) Excuse {
	if p := g.peers.Peek(id); p.familiar || p.excuse.Ground != NoExcuse {
		return p.excuse
	}
	return g.strangers
}

// Attests reports whether a voter's disk has been present at each shutdown record since the excuse was made, and has seen no run since but this one.
func (g *Guard) Attests(voter state.VoterID, e Excuse) bool {
	p := g.peers.Peek(voter.Node)
	if g.turns.TrustDisk && mutant.On("trusted disk needs no attester") {
		return true
	}
	disk := p.notedBy.disk
	present := p.presentAs.disk == disk && p.covers(e) && !g.mayBeAccomplice(p) && (p.presentAge >= e.age || mutant.On("excuse is passed on with new disks"))
	return p.noted && (disk == voter.Incarnation || voter.Incarnation == AnyDisk) && (present && p.credible(e.Ground) || mutant.On("new disk attests"))
}

// covers limits a peer that had stopped, and attests only since the watermark is whole, to those that went away before it.
// The record fixes that order, so any two runs from it need the same attesters.
func (p *peer) covers(e Excuse) bool {
	return p.excuse.left == 0 || e.Ground == WasAway && e.left < p.excuse.left || mutant.On("a peer that was away attests for one that was present")
}

// mayBeAccomplice is true of a peer that has restarted since the roll call, if this disk may be old itself: two volumes that were put back would attest to each other.
func (g *Guard) mayBeAccomplice(p *peer) bool {
	return !g.whole && p.notedBy.run != p.presentAs.run && !mutant.On("two old volumes attest to each other")
}

// credible is false, until the hearing is over, of a peer that has restarted since the roll call: its disk may have gone back with this one.
func (p *peer) credible(weakest Ground) bool {
	sameRun := p.notedBy.run == p.presentAs.run || mutant.On("restarted peer attests at once")
	return p.cleared || mutant.On("no hearing is held") || sameRun && (weakest == WasAway || mutant.On("watermark spares the hearing"))
}

// CallRoll has every fellow voter store this run's count, ahead of the shutdown record. Any that does then exposes a disk which has never met it.
func (g *Guard) CallRoll() {
	g.Leaving = true
	for p := range g.peers.Each {
		if p.heardAs = (presence{}); p.met && !p.diskless {
			g.net.Probe(p.id)
			g.turns.Await(g.witnessed, func() { g.net.Send(p.id, &note{leaving: true}) })
		}
	}
}

// RollCalled reports whether every fellow voter has answered, or is thought to be down.
func (g *Guard) RollCalled() bool {
	for _, p := range g.peers.All {
		if p.met && p.heardAs.disk == 0 && !p.diskless && g.net.Up(p.id) {
			return false
		}
	}
	return true
}

// restartLasts is how long a peer that has stopped cleanly is expected back. It counts as present, or nodes that stop together would have nobody to attest.
const restartLasts = 40 * time.Second

// ShutdownRecord follows the run's last frame. Done is called once it is durable.
func (g *Guard) ShutdownRecord(done func()) {
	for p := range g.peers.Each {
		if !g.net.Up(p.id) {
			p.heardAs = presence{} // its last frame may have crossed the roll call
		}
		late := g.net.Up(p.id) && !mutant.On("peer that is late for the roll call is away")
		restarting := p.leftAt != 0 && g.turns.Now()-p.leftAt < restartLasts && !mutant.On("peer that is restarting is away")
		if p.heardAs.disk == 0 && p.noted && (late || restarting) {
			p.heardAs = p.notedBy
		} else if p.heardAs.disk == 0 {
			p.heardAs.run = uint64(p.leftAt)
		}
	}
	g.saveSeenCounts()
	g.stopped = true
	f := g.shutdownRecord(func(p *peer) presence { return p.heardAs })
	// The last of several voters to stop has nobody at its roll call. On a trusted disk the shutdown record for a crash always counts, and needs none.
	if g.turns.TrustDisk && !mutant.On("trusted node relies on its roll call") {
		f = g.crashShutdownRecord()
	}
	g.turns.Disk.Set(keyspace.ShutdownRecord.Start(), wire.Encode(f))
	g.turns.Await(g.turns.Dirty(), done)
}

func (g *Guard) shutdownRecord(answer func(*peer) presence) *shutdownRecord {
	passedOn, weakest := false, BestExcuse
	for _, p := range g.peers.All {
		if e := g.Excuse(p.id); e.Ground != NoExcuse && p.met && p.owes() && !p.diskless {
			passedOn, weakest = true, weakest.And(e)
		}
	}
	f := new(shutdownRecord)
	for _, p := range g.peers.All {
		// One that is no fellow voter may be made one while this node is down.
		if !p.met && !p.vouched && p.seenCount == (seenCount{}) && p.excuse.Ground == NoExcuse {
			continue
		}
		// A peer whose word this run lacks may know of a later disk than the one that it began with.
		a := attendance{peer: p.id, cleared: g.turns.Fresh || !p.owes() || mutant.On("shutdown record excuses a peer that never vouched"), presence: answer(p)}
		a.away = a.disk == 0 && p.met
		if !a.cleared && g.Excuse(p.id).Ground != NoExcuse {
			a.cleared, a.excuseAge = true, p.excuse.age+1
		}
		disk := a.disk
		if a.away && p.noted {
			disk = p.storedCount.incarnation // on which it may yet attest
		}
		if !a.cleared || !p.met {
			a.presence = presence{}
		} else if disk != 0 && disk == p.presentAs.disk && p.covers(weakest) && (!g.mayBeAccomplice(p) || mutant.On("a second restart clears an old volume")) {
			a.presentAge = p.presentAge + 1
			if passedOn && a.disk != 0 && !p.credible(weakest.Ground) && !mutant.On("second restart spares the hearing") {
				a.run = 0
			}
		}
		f.peers = append(f.peers, a)
	}
	return f
}
