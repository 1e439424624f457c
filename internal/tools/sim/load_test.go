package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/tools/city"
)

// loaded is a town whose cells are called at random times, by callers who don't wait. One call in eight is of another cell's group.
type loaded struct {
	*town
	edges   []*machine
	players map[*machine][]*player
	away    map[*machine]*machine // the entry of a cell that is out
}

func newLoaded(name string, seed uint64, changes ...func(*city.City)) *loaded {
	c, err := city.Load(name)
	if err != nil {
		panic(err)
	}
	for _, change := range changes {
		change(c)
	}
	p := calm(c)
	p.maxSteps = 1e9
	l := &loaded{town: &town{world: newWorld(p, rand.New(rand.NewPCG(seed, 2)), traceOf(seed))}}
	l.players, l.away = map[*machine][]*player{}, map[*machine]*machine{}
	for _, m := range l.machines {
		if m.diskLag = c.SyncTime() * 3 / 4; m.Kind == member.Edge {
			l.edges = append(l.edges, m)
		}
	}
	return l
}

func (l *loaded) seed() {
	l.open()
	for _, cell := range l.edges {
		for range 200 {
			l.born++
			p := &player{group: named("kv", strconv.Itoa(l.born))}
			l.players[cell] = append(l.players[cell], p)
			l.call(p, cell, "add", func(time.Duration) {})
			l.pass(ms / 2)
		}
	}
	l.pass(3 * time.Second)
}

// tally is what some seconds of calls came to.
type tally struct {
	calls, late         int
	verdicts, takeovers uint64
	work
}

func (l *loaded) counts() (t tally) {
	for _, m := range l.machines {
		c := m.status().Counters
		t.verdicts, t.takeovers = t.verdicts+c.Verdicts, t.takeovers+c.Takeovers
	}
	t.work = l.workDone()
	return t
}

// offer keeps each of the cells called at a rate until stop is called. Answered hears how long each call took, without radio.
func (l *loaded) offer(cells []*machine, perSecond float64, answered func(cell *machine, took time.Duration)) (stop func()) {
	stopped := false
	var next func()
	next = func() {
		if stopped {
			return
		}
		l.after(time.Duration(l.rand.ExpFloat64()/perSecond/float64(len(cells))*1e9), next)
		cell, began := pick(l.rand, cells...), l.now
		p, method := pick(l.rand, l.players[cell]...), pick(l.rand, "add", "add", "count")
		if l.chance(1.0 / 8) {
			cell = l.standby(cell)
		}
		req := call.Request{Group: p.group, Method: method, Argument: []byte(`{"key":"n","n":1}`), Session: p.session}
		l.send(cell, req, func(call.Reply) { answered(cell, l.now-began) })
	}
	next()
	return func() { stopped = true }
}

// play tallies calls to every cell, after some seconds of the same.
func (l *loaded) play(perSecond float64, length time.Duration) (t tally) {
	stop := l.offer(l.edges, perSecond, func(_ *machine, took time.Duration) {
		if t.calls++; took > 19*ms { // the simulator's own radio takes 1 ms
			t.late++
		}
	})
	defer stop()
	l.pass(4 * time.Second)
	before := l.counts()
	t = tally{}
	l.pass(length)
	after := l.counts()
	t.verdicts, t.takeovers, t.work = after.verdicts-before.verdicts, after.takeovers-before.takeovers, after.minus(before.work)
	return t
}

func (t tally) report(b *testing.B) {
	b.ReportMetric(100-100*float64(t.late)/float64(t.calls), "%-on-time")
	b.ReportMetric(float64(t.frames)/float64(t.calls), "frames/call")
	b.ReportMetric(float64(t.syncs)/float64(t.calls), "syncs/call")
	b.ReportMetric(float64(t.verdicts), "verdicts")
	b.ReportMetric(float64(t.takeovers), "takeovers")
}

func (l *loaded) must(tb testing.TB, scene func()) {
	tb.Helper()
	if failure := l.try(func() { l.seed(); scene() }); failure != "" {
		tb.Fatal(failure)
	}
}

// losePackets puts the links on a model of TCP.
func (l *loaded) losePackets(share float64) {
	l.net.streams = &streams{loss: share, timeout: 200 * ms, of: map[streamID]*stream{}}
}

// stall pauses each edge now and then, as a collector or a starved host does.
func (l *loaded) stall(every, shortest, longest time.Duration) {
	for _, m := range l.edges {
		var next func()
		next = func() {
			l.after(l.upTo(2*every), func() {
				resume := m.pause()
				l.after(between(l.rand, shortest, longest), func() { resume(); next() })
			})
		}
		next()
	}
}

// outages cuts off each edge in turn while it is busy, and gives the times from then to the first answer at its standby.
func (l *loaded) outages(perSecond float64, rounds int) (took []time.Duration) {
	for _, cell := range slices.Repeat(l.edges, rounds) {
		took = append(took, l.outage(cell, perSecond, l.players[cell][0], func() {}))
	}
	slices.Sort(took)
	return took
}

// outage is one of those, as one player meets it.
func (l *loaded) outage(cell *machine, perSecond float64, p *player, justBefore func()) time.Duration {
	stop := l.offer([]*machine{cell}, perSecond, func(*machine, time.Duration) {})
	l.pass(time.Second + l.upTo(100*ms))
	justBefore()
	stop()
	back := (&stage{world: l.world}).isolate(cell)
	took := l.callEach([]*player{p}, l.standby(cell), "add", 2*time.Second)[0]
	back()
	l.pass(3 * time.Second)
	l.callEach(l.players[cell], cell, "add", time.Second)
	return took
}

// BenchmarkBadWeather has no outage, so every verdict is false. All its calls are strict: in the game half are answered nearer.
func BenchmarkBadWeather(b *testing.B) {
	for _, weather := range []struct {
		name  string
		begin func(*loaded)
	}{
		{"calm", func(l *loaded) { l.losePackets(0) }},
		{"loss=0.1%", func(l *loaded) { l.losePackets(0.001) }},
		{"loss=1%", func(l *loaded) { l.losePackets(0.01) }},
		{"loss=3%", func(l *loaded) { l.losePackets(0.03) }},
		{"collector", func(l *loaded) { l.stall(2*time.Second, ms, 8*ms) }},
		{"starved", func(l *loaded) { l.stall(time.Second, 2*ms, 40*ms) }},
		{"rare-stalls", func(l *loaded) { l.stall(20*time.Second, 15*ms, 60*ms) }},
	} {
		for _, name := range []string{"far-12", "far-12-dense-2ms"} {
			for _, perSecond := range []float64{60, 300} {
				b.Run(fmt.Sprintf("%s/%s/%.0f", weather.name, name, perSecond), func(b *testing.B) {
					l := newLoaded(name, 1)
					l.must(b, func() {
						weather.begin(l)
						l.play(perSecond, 20*time.Second).report(b)
					})
				})
			}
		}
	}
}

func BenchmarkBlindness(b *testing.B) {
	for _, name := range []string{"far-12", "far-12-dense-2ms"} {
		for _, perSecond := range []float64{20, 150, 500} {
			b.Run(fmt.Sprintf("%s/%.0f", name, perSecond), func(b *testing.B) {
				l := newLoaded(name, 1)
				l.must(b, func() {
					took := l.outages(perSecond, 4)
					b.ReportMetric(took[len(took)/2].Seconds()*1000, "p50-ms")
					b.ReportMetric(took[len(took)-1].Seconds()*1000, "most-ms")
				})
			})
		}
	}
}
