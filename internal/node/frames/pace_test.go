package frames

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tagalong/internal/env"
	"tagalong/internal/member"
	"tagalong/internal/node/turn"
	"tagalong/internal/wire"
)

// bench is one node's links, and all that surrounds them.
type bench struct {
	env.Clock
	env.Disk
	env.Network
	links  *Links
	now    time.Duration
	synced func()
	lanes  []env.Priority
	last   []byte
}

func newBench(name, peer string) *bench {
	b := &bench{now: time.Second}
	b.links = New(turn.New(env.Env{Clock: b, Disk: b, Network: b, Rand: rand.New(rand.NewPCG(1, 1)), Log: slog.New(slog.DiscardHandler)}), name)
	b.links.Connect(b, b)
	b.links.Learn(peer, "")
	b.endTurn()
	b.synced()
	b.endTurn()
	return b
}

// endTurn gives the lanes of the frames that leave.
func (b *bench) endTurn() []env.Priority {
	b.lanes = nil
	b.links.turns.Arrive()
	b.links.Flush()
	b.links.turns.Sync()
	return b.lanes
}

func (b *bench) Send(_ string, priority env.Priority, frame []byte) {
	b.lanes, b.last = append(b.lanes, priority), slices.Clone(frame)
}

func (b *bench) Now() time.Duration                       { return b.now }
func (b *bench) Sync(done func())                         { b.synced = done }
func (*bench) Scan(_, _ []byte, _ func(_, _ []byte) bool) {}
func (*bench) Set(_, _ []byte)                            {}
func (*bench) Learn(_, _ string)                          {}
func (*bench) OwnIncarnation() uint32                     { return 1 }
func (*bench) Tag(turn.Mark) uint64                       { return 0 }
func (*bench) Sight(Sender)                               {}
func (*bench) Admits(Sender) bool                         { return true }
func (*bench) VouchedBy(member.ID) bool                   { return true }
func (*bench) HeardFrom(member.ID, uint8)                 {}
func (*bench) PromiseTo(member.ID) uint8                  { return 0 }
func (*bench) Up(member.ID) bool                          { return true }

// blank is a message that has only a kind.
type blank wire.Kind

func (m blank) Kind() wire.Kind { return wire.Kind(m) }
func (blank) Code(*wire.Coder)  {}

func TestAnElectionRingsOnlyAPeerThatHasSaidThatItDozes(t *testing.T) {
	for _, c := range []struct {
		kind  wire.Kind
		dozes bool
		want  []env.Priority
	}{
		{wire.Prepare, true, []env.Priority{env.Prompt, env.Bulk}},
		{wire.Prepare, false, []env.Priority{env.Prompt}},
		{wire.Update, true, []env.Priority{env.Prompt}},
	} {
		a, b := newBench("a", "b"), newBench("b", "a")
		b.links.Dozes = c.dozes
		b.links.BeatNow(a.links.Self)
		a.links.Receive("b", b.last)
		a.links.Send(b.links.Self, blank(c.kind))
		if got := a.endTurn(); !slices.Equal(got, c.want) {
			t.Errorf("%+v: got %v", c, got)
		}
		a.links.Send(b.links.Self, blank(wire.Update))
		if got := a.endTurn(); len(got) != 1 {
			t.Errorf("%+v: the next turn sent %v", c, got)
		}
	}
}

func TestADozingNodesFramesWaitForOneQuickSyncAndForAGapAtMost(t *testing.T) {
	for name, c := range map[string]struct {
		dozes    bool
		syncTime time.Duration
		release  func(*bench) // nil if the frame is not to wait
	}{
		"alert":   {false, 0, nil},
		"slow":    {true, turn.Gap, nil},
		"quick":   {true, 0, func(b *bench) { b.synced(); b.links.turns.Dirty() }},
		"stalled": {true, 0, func(b *bench) { b.now += turn.Gap }},
	} {
		b := newBench("a", "b")
		b.links.Dozes, b.links.turns.SyncTime = c.dozes, c.syncTime
		b.links.turns.Dirty()
		b.links.Send(member.IDOf("b"), blank(wire.Update))
		if c.release != nil {
			if sent := b.endTurn(); len(sent) > 0 || b.links.FlushAt() != b.now+turn.Gap {
				t.Errorf("%s: %d frames left at once, and the next turn is due at %v", name, len(sent), b.links.FlushAt())
			}
			c.release(b)
			b.links.Send(member.IDOf("b"), blank(wire.Ack))
		}
		if sent := b.endTurn(); len(sent) != 1 {
			t.Errorf("%s: %d frames left", name, len(sent))
		}
	}
}

func TestSlowSyncsSetThePaceUntilWritesStop(t *testing.T) {
	b := newBench("a", "b")
	turns := b.links.turns
	expect := func(when string, alert bool) {
		t.Helper()
		if b.endTurn(); turns.SyncsSetPace() != alert {
			t.Errorf("%s, alert is %v", when, !alert)
		}
	}
	expect("with a quick disk", false)
	turns.SyncTime = turn.Gap
	turns.Dirty()
	expect("during a sync", true)
	b.synced()
	expect("after it", true)
	b.now += 2 * turn.Gap
	expect("once writes have stopped", false)
}
