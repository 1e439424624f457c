package sim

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
)

// district plays the game's mix of calls, with phones that turn to their standby when they are told to.
type district struct {
	*loaded
	cells    []*cell
	callers  *rand.Rand // apart from the world's, so that two builds meet the same calls and faults
	hosts    *rand.Rand
	score    map[string]*share
	diverted map[*machine]call.Diversion
}

type cell struct {
	edge, standby *machine
	personal      []*player
	teams         []*player
	hood          *player
	busy          float64 // times the usual rate
	outSince      time.Duration
	accused       bool // as the phones have heard
	cutOff        bool
	third         *machine
	waiting       map[int]func() // sends a call again, if its entry is out
}

type share struct {
	calls, late int
	time        time.Duration // of all together
}

func (s share) percent() float64 { return 100 - 100*float64(s.late)/float64(max(s.calls, 1)) }

// The simulator's own radio takes 1 ms of a real one's 12.
const restOfRadio = 11 * ms

const warmUp = 5 * time.Second

func newDistrict(name string, seed uint64, changes ...func(*city.City)) *district {
	return &district{loaded: newLoaded(name, seed, changes...), callers: rand.New(rand.NewPCG(seed, 3)), hosts: rand.New(rand.NewPCG(seed, 4)), score: map[string]*share{}, diverted: map[*machine]call.Diversion{}}
}

func (d *district) settle(groups int) {
	d.open()
	d.demand("deploy", deployment("score", 0))
	d.demand("deploy", deployment("presence", 0))
	for _, edge := range d.edges {
		c := &cell{edge: edge, standby: d.standby(edge), busy: 1, waiting: map[int]func(){}}
		d.cells = append(d.cells, c)
		c.third = d.nearest(edge, d.edges)
		for i := range groups {
			c.personal = append(c.personal, &player{group: named("kv", edge.Name+strconv.Itoa(i))})
			d.call(c.personal[i], edge, "add", func(time.Duration) {})
			d.pass(ms / 8)
		}
		for i := range 3 {
			c.teams = append(c.teams, &player{group: named("score", edge.Name+strconv.Itoa(i))})
			d.call(c.teams[i], edge, "add", func(time.Duration) {})
		}
		c.hood = &player{group: named("presence", edge.Name)}
	}
	for _, m := range d.edges {
		m.onDivert = func(to call.Diversion) { d.after(restOfRadio/2, func() { d.diverted[m] = to }) }
		m.onHealth = func(peer string, up bool) { d.after(restOfRadio/2, func() { d.notice(m, d.byName[peer], up) }) }
	}
	d.pass(3 * time.Second)
	d.losePackets(0)
	for _, m := range d.machines {
		m.cpu = &cpu{slowness: 3}
	}
}

func (d *district) must(tb testing.TB, scene func()) {
	tb.Helper()
	if failure := d.try(func() { d.settle(100); scene() }); failure != "" {
		tb.Fatal(failure)
	}
}

// only leaves the other cells without calls.
func (d *district) only(c *cell) *cell {
	for _, other := range d.cells {
		other.busy = 0
	}
	c.busy = 1
	return c
}

func (d *district) notice(from, about *machine, up bool) {
	for _, c := range d.cells {
		was := c.out()
		if about == c.edge && from == c.standby {
			c.accused = !up
		} else if about == c.edge && from == c.edge {
			c.cutOff = !up
		}
		for _, serial := range slices.Sorted(maps.Keys(c.waiting)) {
			if c.out() && !was {
				c.waiting[serial]()
			}
		}
	}
}

func (c *cell) out() bool { return c.accused || c.cutOff }

// entry chooses as a client does that has drawn the given lots.
func (d *district) entry(c *cell, lots int) *machine {
	switch first, second := uint8(lots%100), uint8(lots/7%100); {
	case !c.out() && first >= d.diverted[c.edge].Own:
		return c.edge
	case !d.cellOf(c.standby).out() && second >= d.diverted[c.standby].Guests:
		return c.standby
	case !d.cellOf(c.third).out() && second >= d.diverted[c.third].Guests:
		return c.third
	case !c.out():
		return c.edge
	case !d.cellOf(c.standby).out():
		return c.standby
	}
	return c.third
}

func (d *district) cellOf(edge *machine) *cell { return d.cells[slices.Index(d.edges, edge)] }

// nearest gives the nearest of some machines that is in another domain than m.
func (d *district) nearest(m *machine, among []*machine) *machine {
	others := slices.DeleteFunc(slices.Clone(among), func(other *machine) bool { return other.Domain == m.Domain })
	return slices.MinFunc(others, func(a, b *machine) int {
		return cmp.Compare(d.city.RoundTrip(m.Profile, a.Profile), d.city.RoundTrip(m.Profile, b.Profile))
	})
}

// draw picks a call as Lanternfield's players do: a few of them make most calls, and half of a team is in other cells.
func (d *district) draw(c *cell) (kind string, p *player, method string) {
	r := d.callers
	personal, team := c.personal[int(float64(len(c.personal))*r.Float64()*r.Float64()*r.Float64())], pick(r, c.teams...)
	if r.IntN(2) == 0 {
		near := slices.SortedStableFunc(slices.Values(d.cells), func(a, b *cell) int {
			return cmp.Compare(d.city.RoundTrip(c.edge.Profile, a.edge.Profile), d.city.RoundTrip(c.edge.Profile, b.edge.Profile))
		})
		team = near[1+r.IntN(4)].teams[0]
	}
	switch n := r.IntN(100); {
	case n < 27:
		return "strict-write", personal, "add"
	case n < 43:
		return "strict-read", personal, "count"
	case n < 50:
		return "bounded-write", &player{group: team.group}, "add"
	case n < 65:
		return "local-read", &player{group: team.group}, "get"
	case n < 81:
		return "causal-write", &player{group: c.hood.group}, "update"
	}
	return "local-read", &player{group: c.hood.group}, "nearby"
}

func (d *district) makeCall(c *cell) {
	kind, p, method := d.draw(c)
	d.callFrom(c, kind, p, method)
}

func (d *district) callFrom(c *cell, kind string, p *player, method string) {
	serial, began, kinds := d.unique(), d.now, []string{"all", kind}
	if c.outSince != 0 {
		if kinds = []string{"all", "out", "out-blind"}; d.now-c.outSince > 100*ms {
			kinds[2] = "out-" + kind
		}
	}
	req := call.Request{Group: p.group, Method: method, Argument: []byte(`{"key":"n","n":1,"player":"p"}`), Session: p.session, ID: d.timedID(0), FreshID: true}
	score, lots := d.score, d.callers.IntN(700)
	if p.group.Function == "kv" {
		lots = int(crc32.ChecksumIEEE([]byte(p.group.Name)))
	}
	var entry *machine
	c.waiting[serial] = func() {
		if entry == d.entry(c, lots) {
			return
		}
		entry = d.entry(c, lots)
		tried := entry
		way := (restOfRadio + d.city.RoundTrip(c.edge.Profile, entry.Profile)) / 2
		answered := func(reply call.Reply) {
			if c.waiting[serial] == nil || reply.Err != nil && tried != entry {
				return
			}
			delete(c.waiting, serial)
			p.session = cmp.Or(reply.Session, p.session)
			if reply.Path&call.Failover != 0 && strings.HasPrefix(kinds[len(kinds)-1], "out-strict") {
				kinds[2] += "-first"
			}
			for _, kind := range kinds {
				s := cmp.Or(score[kind], &share{})
				if score[kind], s.calls, s.time = s, s.calls+1, s.time+d.now-began; reply.Err != nil || d.now-began > 30*ms {
					s.late++
				}
			}
		}
		d.after(way, func() { d.send(tried, req, func(reply call.Reply) { d.after(way, func() { answered(reply) }) }) })
	}
	c.waiting[serial]()
}

// playGame gives the shares on time, and the work done, after some seconds of the same calls.
func (d *district) playGame(perSecond float64, length time.Duration, faults func()) (score map[string]*share, t tally) {
	until := d.now + warmUp + length
	for _, c := range d.cells {
		var next func()
		next = func() {
			if d.now < until && c.busy > 0 {
				d.after(time.Duration(d.callers.ExpFloat64()/perSecond/c.busy*1e9), next)
				d.makeCall(c)
			}
		}
		next()
	}
	return d.keepScore(length, faults)
}

func (d *district) keepScore(length time.Duration, faults func()) (score map[string]*share, t tally) {
	d.pass(warmUp)
	before := d.counts()
	d.score = map[string]*share{}
	faults()
	d.pass(length + 500*ms)
	after := d.counts()
	return d.score, tally{d.score["all"].calls, d.score["all"].late, after.verdicts - before.verdicts, after.takeovers - before.takeovers, after.minus(before.work)}
}

// steal has a host take a share of a machine's time: from its node, its disk and its network, each at other moments.
// Most stalls are of a few milliseconds, and one in forty is of up to 50.
func (d *district) steal(m *machine, share float64) (end func()) {
	const meanStall = 5 * ms
	ended := false
	r := rand.New(rand.NewPCG(d.hosts.Uint64(), 5))
	for _, stall := range []func() (free func()){m.pause, m.stallDisk, m.stallNetwork, m.stallNetwork} {
		var next func()
		next = func() {
			d.after(time.Duration(r.ExpFloat64()*float64(meanStall)*4/share), func() {
				length, free := between(r, ms, 12*ms), stall()
				if r.IntN(40) == 0 {
					length = between(r, 12*ms, 50*ms)
				}
				d.after(length, func() {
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
func (m *machine) stallNetwork() (free func()) {
	c := &cut{holds: true, blocks: func(from, to *machine) bool { return from == m || to == m }}
	lift := m.sever(c)
	return func() {
		held := c.held
		c.held = nil
		lift()
		for _, arrive := range held {
			arrive()
		}
	}
}

// noisyHosts leaves half of the machines nearly alone, and takes up to a quarter of the others. All wake and sync as virtual machines do.
func (d *district) noisyHosts() {
	d.turnLag = 400 * time.Microsecond
	for i, place := range d.hosts.Perm(len(d.machines)) {
		d.machines[i].diskLag += 400 * time.Microsecond
		d.steal(d.machines[i], [...]float64{0.002, 0.02, 0.004, 0.25, 0.002, 0.06, 0.01, 0.12}[place%8])
	}
}

// starvedHosts stalls two edges for over half of the time.
func (d *district) starvedHosts() {
	for _, i := range d.hosts.Perm(len(d.edges))[:2] {
		d.steal(d.edges[i], 1.2)
	}
}

// heat gives a cell more calls than its edge can take.
func (d *district) heat() {
	c := pick(d.hosts, d.cells...)
	d.slowProcessors()
	c.busy = 14
}

// slowProcessors has an edge saturate at about 3,000 calls a second.
func (d *district) slowProcessors() {
	for _, m := range d.edges {
		m.cpu.slowness = 5
	}
}

// putOut has cells go out for 3 s, one after another, while they and their standbys have so many times the usual rate.
func (d *district) putOut(cells int, busy, standbyBusy float64) {
	for i, at := range d.hosts.Perm(len(d.cells))[:cells] {
		c, from := d.cells[at], time.Duration(i)*5*time.Second
		standby := d.cellOf(c.standby)
		d.after(from, func() { c.busy, standby.busy = busy, standbyBusy })
		d.after(from+time.Second+time.Duration(d.hosts.IntN(100_000))*time.Microsecond, func() {
			back := cutOff(d.town, c.edge)
			c.outSince = d.now
			d.after(3*time.Second, func() { back(); c.outSince = 0 })
			d.after(4*time.Second, func() { c.busy, standby.busy = 1, 1 })
		})
	}
}

// BenchmarkDistrict adds up six seeds of 20 s. All its times are simulated.
func BenchmarkDistrict(b *testing.B) {
	calm := func(*district) {}
	outages := func(d *district) { d.putOut(4, 4, 1) }
	for _, run := range []struct {
		name          string
		hosts, faults func(*district)
	}{
		{"calm", calm, calm},
		{"noisy", (*district).noisyHosts, calm},
		{"lossy", func(d *district) { d.noisyHosts(); d.losePackets(0.01) }, calm},
		{"starved", (*district).starvedHosts, calm},
		{"hot", calm, (*district).heat},
		{"hot-outages", (*district).slowProcessors, func(d *district) { d.putOut(4, 7, 7) }},
		{"outages", calm, outages},
		{"noisy-outages", (*district).noisyHosts, outages},
	} {
		for _, name := range []string{"far-18", "far-18-dense", "far-18-dense-2ms"} {
			b.Run(fmt.Sprintf("%s/%s", run.name, name), func(b *testing.B) {
				sumOfSeeds(b, name, 6, func(d *district) tally {
					run.hosts(d)
					_, t := d.playGame(250, 20*time.Second, func() { run.faults(d) })
					return t
				}).report(b)
			})
		}
	}
}

// sumOfSeeds plays a game in some districts side by side, and prints the share on time of each kind of call.
func sumOfSeeds(b *testing.B, name string, count uint64, play func(*district) tally) (sum tally) {
	var mu sync.Mutex
	var seeds sync.WaitGroup
	scores := map[string]*share{}
	for seed := range count {
		seeds.Go(func() {
			d := newDistrict(name, 1+seed)
			if failure := d.try(func() {
				d.settle(1000)
				t := play(d)
				mu.Lock()
				defer mu.Unlock()
				for kind, s := range d.score {
					before := cmp.Or(scores[kind], &share{})
					scores[kind] = &share{before.calls + s.calls, before.late + s.late, before.time + s.time}
				}
				sum = tally{sum.calls + t.calls, sum.late + t.late, sum.verdicts + t.verdicts, sum.takeovers + t.takeovers, sum.minus(work{}.minus(t.work))}
			}); failure != "" {
				b.Error(failure)
			}
		})
	}
	seeds.Wait()
	printScores(scores)
	return sum
}

func printScores(scores map[string]*share) {
	delete(scores, "all")
	for _, kind := range slices.Sorted(maps.Keys(scores)) {
		s := scores[kind]
		fmt.Printf("%-24s %7d calls %6d late %6.2f%%  mean %.1f ms\n", kind, s.calls, s.late, 100-s.percent(), s.time.Seconds()*1000/float64(s.calls))
	}
}
