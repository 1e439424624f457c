package rollback

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tagalong/internal/env"
	"tagalong/internal/member"
	"tagalong/internal/node/frames"
	"tagalong/internal/node/state"
	"tagalong/internal/node/turn"
	"tagalong/internal/wire"
)

// box is a guard on a disk that syncs at once, and on links that deliver within the next step.
type box struct {
	env.Disk
	env.Host
	env.Clock
	*Guard
	id        member.ID
	all       map[member.ID]*box
	keys      map[string][]byte
	memory    env.Watermark
	log       env.PromiseLog
	inbox     *frames.Inbox
	passes    map[member.ID]uint64
	due       []func()
	now       time.Duration
	runs      uint64
	out       bool
	condemned bool
}

// trio starts three nodes that vote together.
func trio() (a, b, c *box) {
	all := map[member.ID]*box{}
	for id := range member.ID(3) {
		all[id+1] = &box{id: id + 1, all: all, keys: map[string][]byte{}}
		all[id+1].start()
	}
	for _, x := range all {
		for id := range all {
			x.meet(id, 1)
			x.Send(id, &introduce{})
		}
	}
	all[1].settle()
	return all[1], all[2], all[3]
}

func (x *box) start() {
	x.runs++
	x.inbox, x.passes, x.due = new(frames.Inbox), map[member.ID]uint64{}, nil
	t := turn.New(env.Env{Clock: x, Disk: x, Host: x, Rand: rand.New(rand.NewPCG(uint64(x.id), x.runs))})
	x.Guard = New(t, x.id, x, x.inbox)
	x.Incarnation, x.OnOldDisk = 1, func(string) { x.condemned = true }
	x.OnUnconfirmed = func(state.VoterID, []UnconfirmedWrite) turn.Mark { return 0 }
	x.ShortcutWrites = func(member.ID) []UnconfirmedWrite { return nil }
}

// settle runs every box for ten seconds.
func (x *box) settle() {
	for range 10 * time.Second / turn.Tick {
		for _, id := range slices.Sorted(maps.Keys(x.all)) {
			x.all[id].step()
		}
	}
}

func (x *box) step() {
	x.now += turn.Tick
	x.turns.Arrive()
	turn.Visit(&x.due, func(f func()) bool { f(); return false })
	x.turns.Drain()
	x.Tick()
	x.Save()
	x.turns.EndLazyDelay()
	x.turns.Sync()
}

func (x *box) sender(to member.ID) frames.Sender {
	return frames.Sender{ID: x.id, Incarnation: 1, Run: x.turns.Run, Pass: x.passes[to], Synced: x.turns.Synced(), Tag: x.Tag(x.turns.Synced())}
}

func (x *box) Send(to member.ID, msg wire.Message) {
	from, frame, y := x.sender(to), new(wire.Coder).AppendMessage(nil, msg), x.all[to]
	if !x.out && !y.out && x != y {
		y.due = append(y.due, func() {
			y.Sight(from)
			_ = y.inbox.Dispatch(from, frame)
		})
	}
}

func (x *box) Release(to member.ID, pass uint64) { x.passes[to] = pass }
func (x *box) Name(member.ID) string             { return "peer" }
func (x *box) Up(id member.ID) bool              { return !x.all[id].out }
func (x *box) IsRegional(member.ID) bool         { return false }
func (x *box) Isolated() bool                    { return x.out }
func (x *box) Probe(member.ID)                   {}
func (x *box) Near() []member.ID                 { return nil }
func (x *box) Now() time.Duration                { return x.now }
func (x *box) DiskBirth() uint64                 { return 0 }
func (x *box) Watermark() *env.Watermark         { return &x.memory }
func (x *box) PromiseLog() *env.PromiseLog       { return &x.log }
func (x *box) Set(key, value []byte)             { x.keys[string(key)] = bytes.Clone(value) }
func (x *box) Delete(key []byte)                 { delete(x.keys, string(key)) }
func (x *box) Sync(done func())                  { x.due = append(x.due, done) }

func (x *box) Get(key []byte) ([]byte, bool) {
	value, ok := x.keys[string(key)]
	return value, ok
}

func (x *box) Scan(from, to []byte, visit func(key, value []byte) bool) {
	for _, key := range slices.Sorted(maps.Keys(x.keys)) {
		if key >= string(from) && key < string(to) && !visit([]byte(key), x.keys[key]) {
			return
		}
	}
}

// work has the disk move on, and a peer hear of it.
func (x *box) work(heardBy *box) {
	x.turns.Dirty()
	x.settle()
	heardBy.Sight(x.sender(heardBy.id))
}

// promise tells of some promises that the next sync will hold.
func (x *box) promise(count int) (made []UnconfirmedWrite) {
	var lane lanePromises
	for range count {
		made = append(made, UnconfirmedWrite{Group: "kv/g", Position: state.Position{Ballot: state.Ballot{Round: 1, Run: x.turns.Rand.Uint64(), Owner: x.id}}})
		lane.unlogged = lane.coder.Append(lane.unlogged, &made[len(made)-1])
	}
	x.turns.Dirty()
	x.logPromises(&lane)
	return made
}

func TestTheLogGivesBackThePromisesOfBothSyncsThatWereAwaited(t *testing.T) {
	a, _, _ := trio()
	for range 1000 { // which fill the log many times over
		a.promise(10)
		a.step()
	}
	a.settle()
	synced := maps.Clone(a.keys)
	want := a.promise(2)
	a.turns.Sync()
	want = append(want, a.promise(3)...)
	for range 2 { // the first start is killed too
		a.keys = maps.Clone(synced)
		a.start()
		if got := a.ForgottenPromises(); len(got) != len(want) || slices.ContainsFunc(want, func(c UnconfirmedWrite) bool { return !slices.Contains(got, c) }) {
			t.Fatalf("it gives %v, want %v", got, want)
		}
	}
}

func TestWhoIsExcused(t *testing.T) {
	for name, test := range map[string]struct {
		end  func(a, c *box)
		want bool
	}{
		"a killed process":                {func(_, _ *box) {}, true},
		"a power cut":                     {func(a, _ *box) { a.memory = env.Watermark{} }, false},
		"an unsynced promise":             {func(a, _ *box) { a.promise(1) }, true},
		"more of them than the log holds": {func(a, _ *box) { a.promise(10_000) }, false},
		"one whose log is lost": {func(a, _ *box) {
			a.promise(1)
			a.log = env.PromiseLog{}
		}, false},
		"a disk that went back": {func(a, c *box) {
			copied := maps.Clone(a.keys)
			a.work(c)
			a.keys = copied
		}, false},
		"a clean stop and a boot": {func(a, _ *box) {
			a.CallRoll()
			a.settle()
			a.ShutdownRecord(func() {})
			a.settle()
			a.memory = env.Watermark{}
		}, true},
	} {
		a, b, c := trio()
		c.out = true
		test.end(a, c)
		a.start()
		a.settle()
		if got := a.Excuse(c.id).Ground != NoExcuse && a.Attests(state.VoterID{Node: b.id, Incarnation: 1}, a.Excuse(c.id)); got != test.want || a.VouchedBy(c.id) || a.condemned {
			t.Errorf("after %s: excused %v, vouched for %v, condemned %v", name, got, a.VouchedBy(c.id), a.condemned)
		}
	}
}

func TestOnlyADiskThatHasNeverGoneBackExcusesStrangers(t *testing.T) {
	const stranger = 9
	a, _, _ := trio()
	if a.start(); a.Excuse(stranger).Ground != ByWatermark {
		t.Error("a disk that holds all that it ever said awaits a stranger")
	}
	a.settle()
	a.memory = env.Watermark{}
	for start := range 3 {
		if a.start(); a.Excuse(stranger).Ground != NoExcuse {
			t.Errorf("start %d after a boot excuses a peer that the disk may have forgotten", start+1)
		}
		a.settle()
	}
}

func TestOnlyTheWatermarkOfTheLastRunKeepsALineage(t *testing.T) {
	a, _, _ := trio()
	lineage, first := a.Lineage(), a.memory
	for range 2 {
		a.start()
		a.turns.Sync() // and it is killed before the sync is noted
	}
	if a.start(); a.Lineage() != lineage || a.UncleanStarts() != 0 {
		t.Error("a kill in a start makes the next one unclean")
	}
	a.memory = env.Watermark{} // of another machine
	a.start()
	a.settle()
	lineage, a.memory = a.Lineage(), first
	if a.start(); a.Lineage() == lineage || a.UncleanStarts() != 2 {
		t.Errorf("back on the first machine, the disk passes for whole: %d breaks", a.UncleanStarts())
	}
}

func TestAMachineThatIsPutBackWithItsMemoryIsExposed(t *testing.T) {
	a, b, _ := trio()
	copied, earlier := maps.Clone(a.keys), a.sender(b.id)
	a.work(b)
	b.Sight(earlier)
	if a.settle(); a.condemned {
		t.Fatal("a frame that was overtaken condemns its sender")
	}
	a.keys = copied
	b.Sight(earlier)
	if a.settle(); !a.condemned {
		t.Fatal("it goes on")
	}
}
