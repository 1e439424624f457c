package stage

import (
	"cmp"
	"fmt"
	"hash/crc32"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/tools/city"
	"tagalong/internal/tools/sim"
)

// District plays the game's mix of calls, with phones that turn to their standby when they are told to.
type District struct {
	*Loaded
	Cells    []*Cell
	Callers  *rand.Rand // apart from the world's, so that two builds meet the same calls and faults
	Hosts    *rand.Rand
	Score    map[string]*Share
	Diverted map[*sim.Machine]call.Diversion
	// PhonesOnHosts has a cell's calls begin on its edge's machine, as a replay's do.
	PhonesOnHosts bool
}

type Cell struct {
	Edge, Standby *sim.Machine
	Personal      []*Player
	Teams         []*Player
	hood          *Player
	Busy          float64 // times the usual rate
	OutSince      time.Duration
	accused       bool // as the phones have heard
	CutOff        bool
	Third         *sim.Machine
	thirdMisses   [2]bool        // the edge and the standby
	Waiting       map[int]func() // sends a call again, if its entry is out
	Share                        // of its players' calls
}

type Share struct {
	Calls, Late int
	Time        time.Duration // of all together
}

func (s *Share) note(reply call.Reply, took time.Duration) {
	if s.Calls, s.Time = s.Calls+1, s.Time+took; reply.Err != nil || took > 30*ms {
		s.Late++
	}
}

func (s Share) Percent() float64 { return 100 - 100*float64(s.Late)/float64(max(s.Calls, 1)) }

// The simulator's own radio takes 1 ms of a real one's 12.
const RestOfRadio = 11 * ms

const WarmUp = 5 * time.Second

func NewDistrict(name string, seed uint64, changes ...func(*city.City)) *District {
	return &District{Loaded: NewLoaded(name, seed, changes...), Callers: rand.New(rand.NewPCG(seed, 3)), Hosts: rand.New(rand.NewPCG(seed, 4)), Score: map[string]*Share{}, Diverted: map[*sim.Machine]call.Diversion{}}
}

func (d *District) Settle(groups int) {
	d.Open()
	d.Demand("deploy", sim.Deployment("score", 0))
	d.Demand("deploy", sim.Deployment("presence", 0))
	for _, edge := range d.Edges {
		c := &Cell{Edge: edge, Standby: d.Standby(edge), Busy: 1, Waiting: map[int]func(){}}
		d.Cells = append(d.Cells, c)
		c.Third = d.Nearest(edge, d.Edges)
		for i := range groups {
			c.Personal = append(c.Personal, &Player{Group: Named("kv", edge.Name+strconv.Itoa(i))})
			d.Call(c.Personal[i], edge, "add", func(time.Duration) {})
			d.Pass(ms / 8)
		}
		for i := range 3 {
			c.Teams = append(c.Teams, &Player{Group: Named("score", edge.Name+strconv.Itoa(i))})
			d.Call(c.Teams[i], edge, "add", func(time.Duration) {})
		}
		c.hood = &Player{Group: Named("presence", edge.Name)}
	}
	for _, m := range d.Edges {
		m.OnDivert = func(to call.Diversion) { d.After(RestOfRadio/2, func() { d.Diverted[m] = to }) }
		m.OnHealth = func(peer string, up bool) { d.After(RestOfRadio/2, func() { d.notice(m, d.ByName[peer], up, false) }) }
		m.OnAlarm = func(peer string) { d.After(RestOfRadio/2, func() { d.notice(m, d.ByName[peer], false, true) }) }
	}
	d.Pass(3 * time.Second)
	d.LosePackets(0)
	for _, m := range d.Machines {
		m.Cpu = &sim.Cpu{Slowness: 3}
	}
}

func (d *District) Must(tb testing.TB, scene func()) {
	tb.Helper()
	if failure := d.Try(func() { d.Settle(100); scene() }); failure != "" {
		tb.Fatal(failure)
	}
}

func (d *District) notice(from, about *sim.Machine, up, alarm bool) {
	for _, c := range d.Cells {
		was, wasAlarmed := c.Out(), c.Alarmed()
		if about == c.Edge && from == c.Standby {
			c.accused = !up
		} else if about == c.Edge && from == c.Edge {
			c.CutOff, c.accused, c.thirdMisses[0] = !up, c.accused && !up, c.thirdMisses[0] && !up
		} else if i := slices.Index([]*sim.Machine{c.Edge, c.Standby}, about); i >= 0 && from == c.Third && (up || alarm) {
			c.thirdMisses[i] = !up
		}
		for _, serial := range slices.Sorted(maps.Keys(c.Waiting)) {
			if c.Out() && !was || c.Alarmed() != wasAlarmed {
				c.Waiting[serial]()
			}
		}
	}
}

func (c *Cell) Out() bool { return c.accused || c.CutOff }

// Alarmed reports whether the phones' lookout has said that both the edge and the standby are out.
func (c *Cell) Alarmed() bool {
	return c.thirdMisses == [2]bool{true, true}
}

func LotsOf(p *Player) int { return int(crc32.ChecksumIEEE([]byte(p.Group.Name))) }

// Entry chooses as a client does that has drawn the given lots.
func (d *District) Entry(c *Cell, lots int) *sim.Machine {
	switch first, second := uint8(lots%100), uint8(lots/7%100); {
	case c.Alarmed():
		return c.Third
	case !c.Out() && first >= d.Diverted[c.Edge].Own:
		return c.Edge
	case !d.CellOf(c.Standby).Out() && second >= d.Diverted[c.Standby].Guests:
		return c.Standby
	case !d.CellOf(c.Third).Out() && second >= d.Diverted[c.Third].Guests:
		return c.Third
	case !c.Out():
		return c.Edge
	case !d.CellOf(c.Standby).Out():
		return c.Standby
	}
	return c.Third
}

func (d *District) CellOf(edge *sim.Machine) *Cell { return d.Cells[slices.Index(d.Edges, edge)] }

// Nearest gives the nearest of some machines that is in another domain than m.
func (d *District) Nearest(m *sim.Machine, among []*sim.Machine) *sim.Machine {
	others := slices.DeleteFunc(slices.Clone(among), func(other *sim.Machine) bool { return other.Domain == m.Domain })
	return slices.MinFunc(others, func(a, b *sim.Machine) int {
		return cmp.Compare(d.City.RoundTrip(m.Profile, a.Profile), d.City.RoundTrip(m.Profile, b.Profile))
	})
}

// draw picks a call as Lanternfield's players do: a few of them make most calls, and half of a team is in other cells.
func (d *District) draw(c *Cell) (kind string, p *Player, method string) {
	r := d.Callers
	personal, team := c.Personal[int(float64(len(c.Personal))*r.Float64()*r.Float64()*r.Float64())], sim.Pick(r, c.Teams...)
	if r.IntN(2) == 0 {
		near := slices.SortedStableFunc(slices.Values(d.Cells), func(a, b *Cell) int {
			return cmp.Compare(d.City.RoundTrip(c.Edge.Profile, a.Edge.Profile), d.City.RoundTrip(c.Edge.Profile, b.Edge.Profile))
		})
		team = near[1+r.IntN(4)].Teams[0]
	}
	switch n := r.IntN(100); {
	case n < 27:
		return "strict-write", personal, "add"
	case n < 43:
		return "strict-read", personal, "count"
	case n < 50:
		return "bounded-write", &Player{Group: team.Group}, "add"
	case n < 65:
		return "local-read", &Player{Group: team.Group}, "get"
	case n < 81:
		return "causal-write", &Player{Group: c.hood.Group}, "update"
	}
	return "local-read", &Player{Group: c.hood.Group}, "nearby"
}

func (d *District) MakeCall(c *Cell) {
	kind, p, method := d.draw(c)
	d.CallFrom(c, kind, p, method)
}

func (d *District) CallFrom(c *Cell, kind string, p *Player, method string) {
	serial, began, kinds := d.Unique(), d.Now, []string{"all", kind}
	if c.OutSince != 0 {
		if kinds = []string{"all", "out", "out-blind"}; d.Now-c.OutSince > 200*ms {
			kinds[2] = "out-" + kind
		}
	}
	req := call.Request{Group: p.Group, Method: method, Argument: []byte(`{"key":"n","n":1,"player":"p"}`), Session: p.Session, ID: d.TimedID(0), FreshID: true}
	score, lots := d.Score, d.Callers.IntN(700)
	if p.Group.Function == "kv" {
		lots = LotsOf(p)
	}
	var entry *sim.Machine
	c.Waiting[serial] = func() {
		if entry == d.Entry(c, lots) {
			return
		}
		entry = d.Entry(c, lots)
		tried := entry
		answered := func(reply call.Reply) {
			if c.Waiting[serial] == nil || reply.Err != nil && tried != entry {
				return
			}
			delete(c.Waiting, serial)
			p.Session = cmp.Or(reply.Session, p.Session)
			if reply.Path&call.Failover != 0 && strings.HasPrefix(kinds[len(kinds)-1], "out-strict") {
				kinds[2] += "-first"
			}
			if kinds[1] != "out" && slices.ContainsFunc(d.Cells, func(out *Cell) bool { return out.OutSince > max(began-200*ms, 0) }) {
				switch kinds[1] = "beside-blind"; {
				case c.OutSince != 0:
					kinds = []string{"all", "out", "out-blind"}
				case reply.Path&(call.Failover|call.Retried) != 0:
					kinds[1] = "beside-owner-out"
				case entry != c.Edge:
					kinds[1] = "beside-back"
				}
			}
			for _, kind := range kinds {
				score[kind] = cmp.Or(score[kind], &Share{})
				score[kind].note(reply, d.Now-began)
			}
			c.note(reply, d.Now-began)
		}
		d.After(d.way(c, tried), func() {
			d.Send(tried, req, func(reply call.Reply) { d.After(d.way(c, tried), func() { answered(reply) }) })
		})
	}
	c.Waiting[serial]()
}

// way is the time between a cell's phones and an entry.
func (d *District) way(c *Cell, entry *sim.Machine) time.Duration {
	way := (RestOfRadio + d.City.RoundTrip(c.Edge.Profile, entry.Profile)) / 2
	if d.PhonesOnHosts {
		way += d.Net.Lag(c.Edge, entry, 0)
	}
	return way
}

// PlayGame gives the shares on time, and the work done, after some seconds of the same calls.
func (d *District) PlayGame(perSecond float64, length time.Duration, faults func()) (score map[string]*Share, t Tally) {
	until := d.Now + WarmUp + length
	for _, c := range d.Cells {
		var next func()
		next = func() {
			if d.Now < until && c.Busy > 0 {
				d.After(time.Duration(d.Callers.ExpFloat64()/perSecond/c.Busy*1e9), next)
				d.MakeCall(c)
			}
		}
		next()
	}
	return d.KeepScore(length, faults)
}

func (d *District) KeepScore(length time.Duration, faults func()) (score map[string]*Share, t Tally) {
	d.Pass(WarmUp)
	before := d.Counts()
	d.Score = map[string]*Share{}
	faults()
	d.Pass(length + 500*ms)
	after := d.Counts()
	return d.Score, Tally{d.Score["all"].Calls, d.Score["all"].Late, after.Verdicts - before.Verdicts, after.Takeovers - before.Takeovers, after.Minus(before.Work)}
}

// Steal has a host take a share of a machine's time: from its node, its disk and its network, each at other moments.
// Most stalls are of a few milliseconds, and one in forty is of up to 50.
func (d *District) Steal(m *sim.Machine, share float64) (end func()) {
	const meanStall = 5 * ms
	ended := false
	r := rand.New(rand.NewPCG(d.Hosts.Uint64(), 5))
	for _, stall := range []func() (free func()){m.Pause, m.StallDisk, func() func() { return stallNetwork(m) }, func() func() { return stallNetwork(m) }} {
		var next func()
		next = func() {
			d.After(time.Duration(r.ExpFloat64()*float64(meanStall)*4/share), func() {
				length, free := sim.Between(r, ms, 12*ms), stall()
				if r.IntN(40) == 0 {
					length = sim.Between(r, 12*ms, 50*ms)
				}
				d.After(length, func() {
					if free(); !ended {
						next()
					}
				})
			})
		}
		next()
	}
	return func() { ended = true }
}

// stallNetwork holds a machine's frames, both ways, and keeps their order.
func stallNetwork(m *sim.Machine) (free func()) {
	c := &sim.Cut{Holds: true, Blocks: func(from, to *sim.Machine) bool { return from == m || to == m }}
	lift := m.Sever(c)
	return func() {
		held := c.Held
		c.Held = nil
		lift()
		for _, arrive := range held {
			arrive()
		}
	}
}

// SumOfSeeds plays a game in some districts side by side, and prints the share on time of each kind of call.
func SumOfSeeds(b *testing.B, name string, count uint64, play func(*District) Tally) (sum Tally) {
	var mu sync.Mutex
	var seeds sync.WaitGroup
	scores := map[string]*Share{}
	for seed := range count {
		seeds.Go(func() {
			d := NewDistrict(name, 1+seed)
			if failure := d.Try(func() {
				d.Settle(1000)
				t := play(d)
				mu.Lock()
				defer mu.Unlock()
				for kind, s := range d.Score {
					before := cmp.Or(scores[kind], &Share{})
					scores[kind] = &Share{before.Calls + s.Calls, before.Late + s.Late, before.Time + s.Time}
				}
				sum = Tally{sum.Calls + t.Calls, sum.Late + t.Late, sum.Verdicts + t.Verdicts, sum.Takeovers + t.Takeovers, sum.Minus(Work{}.Minus(t.Work))}
			}); failure != "" {
				b.Error(failure)
			}
		})
	}
	seeds.Wait()
	PrintScores(scores)
	return sum
}

func PrintScores(scores map[string]*Share) {
	delete(scores, "all")
	for _, kind := range slices.Sorted(maps.Keys(scores)) {
		s := scores[kind]
		fmt.Printf("%-24s %7d calls %6d late %6.2f%%  mean %.1f ms\n", kind, s.Calls, s.Late, 100-s.Percent(), s.Time.Seconds()*1000/float64(s.Calls))
	}
}

// PutOutDomain pauses the edges of a cell's domain for a while, or cuts them off together.
func (d *District) PutOutDomain(of *Cell, pause bool, lasts time.Duration) {
	edges := slices.DeleteFunc(slices.Clone(d.Edges), func(m *sim.Machine) bool { return m.Domain != of.Edge.Domain })
	if !pause {
		d.After(lasts, (&Stage{World: d.World}).Isolate(edges...))
	}
	for _, m := range edges {
		if pause {
			d.After(lasts, m.Pause())
		}
		d.CellOf(m).OutSince = d.Now
		d.After(lasts, func() { d.CellOf(m).OutSince = 0 })
	}
}
