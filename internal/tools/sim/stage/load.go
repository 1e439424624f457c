package stage

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/tools/city"
	"tagalong/internal/tools/sim"
)

// Loaded is a town whose cells are called at random times, by callers who don't wait. One call in eight is of another cell's group.
type Loaded struct {
	*Town
	Edges   []*sim.Machine
	Players map[*sim.Machine][]*Player
	away    map[*sim.Machine]*sim.Machine // the entry of a cell that is out
}

func NewLoaded(name string, seed uint64, changes ...func(*city.City)) *Loaded {
	c, err := city.Load(name)
	if err != nil {
		panic(err)
	}
	for _, change := range changes {
		change(c)
	}
	p := sim.Calm(c)
	p.MaxSteps = 1e9
	l := &Loaded{Town: &Town{World: sim.NewWorld(p, rand.New(rand.NewPCG(seed, 2)), TraceOf(seed))}}
	l.Players, l.away = map[*sim.Machine][]*Player{}, map[*sim.Machine]*sim.Machine{}
	for _, m := range l.Machines {
		if m.DiskLag = c.SyncTime() * 3 / 4; m.Kind == member.Edge {
			l.Edges = append(l.Edges, m)
		}
	}
	return l
}

func (l *Loaded) seed() {
	l.Open()
	for _, cell := range l.Edges {
		for range 200 {
			l.Born++
			p := &Player{Group: Named("kv", strconv.Itoa(l.Born))}
			l.Players[cell] = append(l.Players[cell], p)
			l.Call(p, cell, "add", func(time.Duration) {})
			l.Pass(ms / 2)
		}
	}
	l.Pass(3 * time.Second)
}

// Tally is what some seconds of calls came to.
type Tally struct {
	Calls, Late         int
	Verdicts, Takeovers uint64
	Work
}

func (l *Loaded) Counts() (t Tally) {
	for _, m := range l.Machines {
		c := Status(m).Counters
		t.Verdicts, t.Takeovers = t.Verdicts+c.Verdicts, t.Takeovers+c.Takeovers
	}
	t.Work = WorkDone(l.World)
	return t
}

// Offer keeps each of the cells called at a rate until stop is called. Answered hears how long each call took, without radio.
func (l *Loaded) Offer(cells []*sim.Machine, perSecond float64, answered func(cell *sim.Machine, took time.Duration)) (stop func()) {
	stopped := false
	var next func()
	next = func() {
		if stopped {
			return
		}
		l.After(time.Duration(l.Rand.ExpFloat64()/perSecond/float64(len(cells))*1e9), next)
		cell, began := sim.Pick(l.Rand, cells...), l.Now
		p, method := sim.Pick(l.Rand, l.Players[cell]...), sim.Pick(l.Rand, "add", "add", "count")
		if l.Chance(1.0 / 8) {
			cell = l.Standby(cell)
		}
		req := call.Request{Group: p.Group, Method: method, Argument: []byte(`{"key":"n","n":1}`), Session: p.Session}
		l.Send(cell, req, func(call.Reply) { answered(cell, l.Now-began) })
	}
	next()
	return func() { stopped = true }
}

// Play tallies calls to every cell, after some seconds of the same.
func (l *Loaded) Play(perSecond float64, length time.Duration) (t Tally) {
	stop := l.Offer(l.Edges, perSecond, func(_ *sim.Machine, took time.Duration) {
		if t.Calls++; took > 19*ms { // the simulator's own radio takes 1 ms
			t.Late++
		}
	})
	defer stop()
	l.Pass(4 * time.Second)
	before := l.Counts()
	t = Tally{}
	l.Pass(length)
	after := l.Counts()
	t.Verdicts, t.Takeovers, t.Work = after.Verdicts-before.Verdicts, after.Takeovers-before.Takeovers, after.Minus(before.Work)
	return t
}

func (t Tally) Report(b *testing.B) {
	b.ReportMetric(100-100*float64(t.Late)/float64(t.Calls), "%-on-time")
	b.ReportMetric(float64(t.Frames)/float64(t.Calls), "frames/call")
	b.ReportMetric(float64(t.Syncs)/float64(t.Calls), "syncs/call")
	b.ReportMetric(float64(t.Verdicts), "verdicts")
	b.ReportMetric(float64(t.Takeovers), "takeovers")
}

func (l *Loaded) Must(tb testing.TB, scene func()) {
	tb.Helper()
	if failure := l.Try(func() { l.seed(); scene() }); failure != "" {
		tb.Fatal(failure)
	}
}

// LosePackets puts the links on a model of TCP.
func (l *Loaded) LosePackets(share float64) {
	l.Net.Streams = &sim.Streams{Loss: share, Timeout: 200 * ms, Of: map[sim.StreamID]*sim.Stream{}}
}

// Stall pauses each edge now and then, as a collector or a starved host does.
func (l *Loaded) Stall(every, shortest, longest time.Duration) {
	for _, m := range l.Edges {
		var next func()
		next = func() {
			l.After(l.UpTo(2*every), func() {
				resume := m.Pause()
				l.After(sim.Between(l.Rand, shortest, longest), func() { resume(); next() })
			})
		}
		next()
	}
}

// Outages cuts off each edge in turn while it is busy, and gives the times from then to the first answer at its standby.
func (l *Loaded) Outages(perSecond float64, rounds int) (took []time.Duration) {
	for _, cell := range slices.Repeat(l.Edges, rounds) {
		took = append(took, l.Outage(cell, perSecond, l.Players[cell][0], func() {}))
	}
	slices.Sort(took)
	return took
}

// Outage is one of those, as one player meets it.
func (l *Loaded) Outage(cell *sim.Machine, perSecond float64, p *Player, justBefore func()) time.Duration {
	stop := l.Offer([]*sim.Machine{cell}, perSecond, func(*sim.Machine, time.Duration) {})
	l.Pass(time.Second + l.UpTo(100*ms))
	justBefore()
	stop()
	back := (&Stage{World: l.World}).Isolate(cell)
	took := l.CallEach([]*Player{p}, l.Standby(cell), "add", 2*time.Second)[0]
	back()
	l.Pass(3 * time.Second)
	l.CallEach(l.Players[cell], cell, "add", time.Second)
	return took
}
