package rollback

import (
	"math"
	"slices"
	"time"

	"tagalong/internal/member"
	"tagalong/internal/node/frames"
	"tagalong/internal/node/keyspace"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/state"
	"tagalong/internal/node/turn"
	"tagalong/internal/wire"
)

// A node that starts from an old copy of its disk has forgotten votes, and can't tell. Its peers can:
// whoever relies on a vote first stores how far the voter's disk was synced. A restarted node shows itself
// to a peer before it says anything guarded to it, and gives up its disk if the peer saw more than the disk holds.

const introduceEvery = 100 * time.Millisecond

// introduceWithin is how long after its start a node holds back its readiness for a peer's word. That peer may be down.
const introduceWithin = 2 * time.Second

// storedCount is what a node has stored about a peer's disk.
type storedCount struct {
	incarnation uint32
	run         uint64
	mark        turn.Mark
	tag         uint64
	// Each run that is vouched for gets a new pass. Without it, a vote still in flight
	// from an earlier run could be counted after the stored count was given.
	pass, passRun uint64
}

func (t *storedCount) Code(c *wire.Coder) {
	wire.Uint(c, &t.incarnation)
	wire.Fixed64(c, &t.run)
	wire.Uint(c, &t.mark)
	wire.Uint(c, &t.pass)
	if wire.Fixed64(c, &t.passRun); wire.More(c, true) {
		wire.Fixed64(c, &t.tag)
	}
}

type peer struct {
	id        member.ID
	firstLive uint32 // incarnations below this are retired

	storedCount       storedCount // ours, about the peer
	met               bool        // the stored count is on disk, even if it is empty
	metAs             uint32      // the incarnation of its voter then, if that was in this run
	unconfirmedWrites []unconfirmedWrites
	unsaved           bool
	summons           Restart // that has yet to ask for the stored count, or zero
	diskless          bool    // it has been removed
	listed            bool    // among the awaited

	seenCount, savedSeenCount seenCount
	challengeAt, heedAt       time.Duration
	disbelieved               bool // and that has been logged
	wentBack, distrusted      bool // by its last vouch (wentback.go)
	empty                     bool // by its last frame

	vouched, asked    bool // the peer, for us
	askedAt, neededAt time.Duration
	vouchedAt         time.Duration
	vouchedBy         presence // the first to
	cleared           bool     // it has vouched, and the hearing since is over

	familiar   bool // an earlier run had met it, so a shutdown record may name it
	noted      bool // it has stored this run's count (shutdown.go)
	notedBy    presence
	excuse     Excuse        // by the last run's shutdown record
	presentAs  presence      // in that shutdown record
	presentAge uint32        // the shutdown records before it that had the same disk present
	heardAs    presence      // in this run's roll call
	leftAt     time.Duration // when it called its own roll, or zero if it is back
	leftRun    uint64
}

// owes reports whether the peer has yet to vouch for this run or, if it is familiar, to store its count.
func (p *peer) owes() bool { return !p.vouched || p.familiar && !p.noted }

type introduce struct{}

func (*introduce) Kind() wire.Kind  { return wire.Introduce }
func (*introduce) Code(*wire.Coder) {}

// vouch answers a run, which it names. One that names none only shows a last seen count.
type vouch struct {
	storedCount
	seenCount         seenCount
	unconfirmedWrites []UnconfirmedWrite
	wentBack          bool // the sender's own disk
}

func (*vouch) Kind() wire.Kind { return wire.Vouch }
func (v *vouch) Code(c *wire.Coder) {
	v.storedCount.Code(c)
	v.seenCount.Code(c)
	if wire.Slice(c, &v.unconfirmedWrites); wire.More(c, v.wentBack) {
		wire.Flags(c, &v.wentBack)
	}
}

func (g *Guard) openStoredCount() {
	g.eachStored(keyspace.Witness, func(p *peer, record []byte) {
		p.met, p.familiar = true, true
		wire.MustDecode(record, &p.storedCount)
	})
	g.introducedAt = g.turns.Now() + introduceWithin
	// Ask now all whose word may be needed: by the time that it is, they may be out of reach.
	g.turns.Await(g.from+1, func() {
		for _, p := range g.peers.All {
			if p.met {
				g.VouchedBy(p.id)
			}
		}
	})
}

func (g *Guard) onIntroduce(from frames.Sender, _ *introduce) {
	g.answersSummons(from)
	g.testify(from)
}

// Introduced reports whether the peers of earlier runs have vouched for this one, or have had their time.
// Until then, stopping the next node of a rolling restart would leave the groups that the two share without either vote.
func (g *Guard) Introduced() bool {
	introduced := g.introduced()
	if introduced {
		g.introducedAt = 0 // a peer that is met later takes nothing back
	}
	return introduced
}

func (g *Guard) introduced() bool {
	return g.turns.Fresh || g.turns.Now() >= g.introducedAt || !slices.ContainsFunc(g.peers.All, func(p *peer) bool {
		return p.met && p.owes() && p.excuse.Ground != WasAway && p.id != g.self
	})
}

// AnyDisk stands for whichever incarnation a node has now.
const AnyDisk = math.MaxUint32

// SetDiskless records whether a node has been removed, so that no word of its is awaited.
func (g *Guard) SetDiskless(id member.ID, diskless bool) { g.peer(id).diskless = diskless }

func (g *Guard) meet(id member.ID, incarnation uint32) {
	p := g.peer(id)
	if !p.met && id != g.self {
		p.met, g.shutdownRecordStale = true, true
		if incarnation != AnyDisk {
			p.metAs = incarnation
		}
		g.saveLater(p)
	}
	if g.awaits(id, incarnation) {
		g.ask(p)
	}
}

// awaits reports whether this node needs a fellow voter's word, and lacks it.
func (g *Guard) awaits(id member.ID, incarnation uint32) bool {
	if g.turns.Fresh || id == g.self {
		return false
	}
	p := g.peers.Peek(id)
	return p.owes() && incarnation >= p.firstLive && (incarnation != AnyDisk || !p.diskless)
}

// SharesWith reports whether this node has ever relied on the peer's disk.
func (g *Guard) SharesWith(id member.ID) bool { return g.peers.Peek(id).storedCount.mark > 0 }

// VouchedBy reports whether the peer has found nothing wrong with this disk, and asks it if it has yet to.
func (g *Guard) VouchedBy(id member.ID) bool { return g.hasVouched(id) || g.ask(g.peer(id)) }

func (g *Guard) hasVouched(id member.ID) bool {
	return g.turns.Fresh || id == g.self || g.peers.Peek(id).vouched
}

// ask reports whether the peer owes nothing, and otherwise sees that it is asked.
func (g *Guard) ask(p *peer) bool {
	if !p.owes() {
		return true
	}
	if p.neededAt = g.turns.Now(); !p.asked {
		p.asked = true
		g.await(p)
		g.introduceTo(p)
	}
	return false
}

func (g *Guard) introduceTo(p *peer) {
	p.askedAt = g.turns.Now()
	g.net.Send(p.id, &introduce{})
}

func (g *Guard) await(p *peer) {
	if !p.listed {
		p.listed = true
		g.awaited = append(g.awaited, p)
	}
}

// tickAwaited asks again, for as long as a peer's word has been needed lately, or it is summoned.
func (g *Guard) tickAwaited() {
	now := g.turns.Now()
	turn.Visit(&g.awaited, func(p *peer) bool {
		p.asked = p.asked && p.owes() && now-p.neededAt < time.Minute
		if p.listed = p.asked || g.summoned(p); p.listed && now-p.askedAt > introduceEvery && g.net.Up(p.id) {
			g.net.Probe(p.id)
			g.introduceTo(p)
		}
		return p.listed
	})
}

// Awaited lists the peers whose word was needed lately, and hasn't come.
func (g *Guard) Awaited() []string {
	return g.names(func(p *peer) bool { return p.asked && p.owes() })
}

// Unexcused lists the fellow voters of earlier runs without whose word this one can't vote beside them, whether or not it has been asked to.
func (g *Guard) Unexcused() []string {
	return g.names(func(p *peer) bool {
		return p.familiar && p.owes() && p.excuse.Ground == NoExcuse && !p.diskless && p.id != g.self
	})
}

// current gives the stored count about the sender's incarnation, or nil if that has been replaced.
func (g *Guard) current(from frames.Sender) *storedCount {
	t := &g.peer(from.ID).storedCount
	if from.Incarnation < t.incarnation {
		return nil
	}
	if from.Incarnation > t.incarnation {
		*t = storedCount{incarnation: from.Incarnation}
	}
	return t
}

// Admits reports whether a sender's votes count.
func (g *Guard) Admits(from frames.Sender) bool {
	admitted, news := g.judge(from)
	if news {
		g.heed(from)
	}
	return admitted
}

// judge also says whether there is something to heed: the sender has a new disk, or lacks a pass.
func (g *Guard) judge(from frames.Sender) (admitted, news bool) {
	if from.ID == g.self {
		return true, false
	}
	// A removed node may live on, and know of a group under a name that has since been born elsewhere.
	if from.Incarnation > 0 && g.Retired(from.ID, from.Incarnation) && !mutant.On("retired disk is heard") {
		return false, false
	}
	t := &g.peers.Peek(from.ID).storedCount
	if t.refuses(from) {
		return false, true
	}
	return g.Incarnation > 0, from.Incarnation > t.incarnation
}

func (t *storedCount) refuses(from frames.Sender) bool {
	if from.Incarnation != t.incarnation {
		return from.Incarnation < t.incarnation
	}
	return mutant.Zero("vote of an earlier run counts late", t.pass) > 0 && (t.pass != from.Pass || t.passRun != from.Run)
}

// heed answers a burst of refused messages once, since each answer lists all the unconfirmed writes on that peer.
func (g *Guard) heed(from frames.Sender) {
	p, now := g.peer(from.ID), g.turns.Now()
	if t := g.current(from); (t == nil || t.refuses(from)) && (now >= p.heedAt || mutant.On("each refused message is answered")) {
		p.heedAt = now + introduceEvery
		g.testify(from)
	}
}

// testify first waits for the lanes, which may be counting votes under the old pass.
func (g *Guard) testify(from frames.Sender) {
	var shortcutWrites []UnconfirmedWrite
	if !mutant.On("a node vouches during a lane's turn") {
		g.turns.Park()
		for _, v := range g.views {
			g.Merge(v)
		}
		shortcutWrites = g.ShortcutWrites(from.ID)
	}
	if t := g.current(from); t != nil && t.passRun != from.Run {
		t.pass, t.passRun = t.pass+1, from.Run
		g.saveLater(g.peer(from.ID))
	}
	p := g.peer(from.ID)
	reply := &vouch{p.storedCount, p.seenCount, append(g.unconfirmedOn(p), shortcutWrites...), g.wentBack}
	reply.passRun = from.Run
	g.turns.Await(g.witnessed, func() { g.net.Send(from.ID, reply) })
}

func (g *Guard) onVouch(from frames.Sender, v *vouch) {
	p := g.peer(from.ID)
	if v.seenCount.run == g.turns.Run && g.accused(p, v.seenCount) {
		return
	}
	// A disk that has yet to learn its incarnation can't tell whether the stored count is about it, and asks again.
	if v.passRun != g.turns.Run || g.Incarnation == 0 && !g.turns.Fresh {
		return
	}
	g.answersSummons(from)
	// If the disk has really been replaced, the catalog will say so.
	if v.incarnation > g.Incarnation && g.Incarnation > 0 {
		if mutant.On("a peer says that a disk was replaced") {
			g.OnOldDisk("it was replaced")
		}
		return
	}
	if g.Blind || mutant.On("last seen count exposes nothing") {
		v.seenCount = seenCount{}
	}
	if g.accused(p, seenCount{v.incarnation, v.run, v.mark, v.tag}, v.seenCount) || g.distrusts(p, v) {
		return
	}
	g.dateUnconfirmedWrites(from)
	// The peer drops its unconfirmed writes once it has a stored count of this run, so they must be on disk first.
	g.turns.Await(g.OnUnconfirmed(state.VoterID{Node: from.ID, Incarnation: from.Incarnation}, v.unconfirmedWrites), func() {
		p := g.peer(from.ID)
		if !p.vouched && !g.turns.Fresh {
			p.vouchedAt, g.hearing.answered = g.turns.Now(), append(g.hearing.answered, p)
			if p.vouchedBy = (presence{from.Incarnation, from.Run}); from.Incarnation != 1 {
				g.losses++
			}
		}
		p.vouched, g.shutdownRecordStale = true, true
		g.net.Release(p.id, v.pass)
		// A disk that has yet to join takes no note, and never Attests.
		if p.noted = p.noted || from.Incarnation == 0; p.owes() {
			g.net.Send(p.id, &note{})
		}
	})
}

func (g *Guard) witness(from frames.Sender) {
	if from.ID == g.self {
		return
	}
	if t := g.current(from); t != nil && from.Synced > t.mark {
		t.run, t.mark, t.tag = from.Run, from.Synced, from.Tag
		g.saveLater(g.peer(from.ID))
	}
}

func (g *Guard) saveLater(p *peer) {
	if g.witnessed = g.turns.Unsynced(); !p.unsaved {
		p.unsaved = true
		g.unsaved = append(g.unsaved, p)
	}
}

// Save writes the stored counts and the unconfirmed writes that this turn has changed. It ends each turn.
func (g *Guard) Save() {
	for _, p := range g.unsaved {
		p.unsaved = false
		g.set(keyspace.Witness, uint64(p.id), &p.storedCount)
		g.saveUnconfirmedWrites(p)
	}
	g.unsaved = g.unsaved[:0]
}
