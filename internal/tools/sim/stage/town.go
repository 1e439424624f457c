package stage

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/tools/city"
	"tagalong/internal/tools/sim"
)

// Work is what a whole cluster has done.
type Work struct{ Messages, Frames, Syncs, Reads int64 }

func WorkDone(w *sim.World) (sum Work) {
	for _, m := range w.Machines {
		status := Status(m)
		for kind, n := range status.Messages {
			if kind != "ping" && kind != "pong" {
				sum.Messages += int64(n)
			}
		}
		sum.Frames += m.FramesSent
		sum.Syncs += int64(status.Counters.Syncs)
		sum.Reads += m.Disk.Reads
	}
	return sum
}

func (a Work) Minus(b Work) Work {
	return Work{a.Messages - b.Messages, a.Frames - b.Frames, a.Syncs - b.Syncs, a.Reads - b.Reads}
}

// Town is a far metro, some of whose cells go out.
type Town struct {
	*sim.World
	Born int
}

func NewTown(edges int, seed uint64) *Town {
	c, _ := city.Sized(city.Far, edges).Generate()
	p := sim.Calm(c)
	p.MaxSteps = 1e9
	return &Town{World: sim.NewWorld(p, rand.New(rand.NewPCG(seed, 2)), TraceOf(seed))}
}

func (t *Town) Open() {
	t.Found()
	t.Demand("deploy", sim.Deployment("kv", 0))
	t.Pass(8 * time.Second)
}

// Standby is the entry that a cell's players use while it is out.
func (t *Town) Standby(cell *sim.Machine) *sim.Machine {
	twins := slices.DeleteFunc(slices.Clone(t.Machines), func(m *sim.Machine) bool { return m == cell || m.Domain != cell.Domain })
	km := func(m *sim.Machine) float64 { return member.Kilometres(cell.Lat, cell.Lon, m.Lat, m.Lon) }
	return slices.MinFunc(twins, func(a, b *sim.Machine) int { return int(1000 * (km(a) - km(b))) })
}

// Player has one group, and keeps its token.
type Player struct {
	Group   call.Group
	Session string
}

func (t *Town) Call(p *Player, entry *sim.Machine, method string, then func(took time.Duration)) {
	began := t.Now
	req := call.Request{Group: p.Group, Method: method, Argument: []byte(`{"key":"n","n":1}`), Session: p.Session}
	t.Send(entry, req, func(reply call.Reply) {
		if reply.Err != nil {
			t.Failf("%s of %s at %s fails: %v", method, p.Group, entry.Name, reply.Err)
		}
		p.Session = reply.Session
		then(t.Now - began)
	})
}

// Populate gives a cell so many groups.
func (t *Town) Populate(cell *sim.Machine, n int) (players []*Player) {
	for range n {
		t.Born++
		players = append(players, &Player{Group: Named("kv", strconv.Itoa(t.Born))})
		t.Call(players[len(players)-1], cell, "add", func(time.Duration) {})
		t.Pass(ms / 2)
	}
	t.Pass(5 * time.Second)
	return players
}

// CallEach spreads a call of each player over a time.
func (t *Town) CallEach(players []*Player, entry *sim.Machine, method string, over time.Duration) (took []time.Duration) {
	for _, p := range players {
		t.Call(p, entry, method, func(d time.Duration) { took = append(took, d) })
		t.Pass(over / time.Duration(len(players)))
	}
	t.Within(time.Minute, func() bool { return len(took) == len(players) })
	return took
}

func CutOff(t *Town, cell *sim.Machine) func() { return (&Stage{World: t.World}).Isolate(cell) }
