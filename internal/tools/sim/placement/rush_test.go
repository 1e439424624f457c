package placement

import (
	"cmp"
	"flag"
	"fmt"
	"iter"
	"strconv"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/tools/replay/game"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

var (
	rushCity     = flag.String("rush.city", "far-400-dense-2ms", "the city, of which the first metro is played")
	rushLength   = flag.Duration("rush.length", 5*time.Minute, "of the commute")
	rushSpeedup  = flag.Float64("rush.speedup", 3, "of all travel")
	rushOutages  = flag.Float64("rush.outages", 0.02, "the share of edges that are out")
	rushThin     = flag.Int("rush.thin", 1, "play one in so many players")
	rushSeed     = flag.Uint64("rush.seed", 1, "of the players, the outages and the hosts")
	rushNoisy    = flag.Bool("rush.noisy", false, "hosts steal time")
	rushSlowness = flag.Float64("rush.slowness", 1.5, "of the processors, unless they are in patches")
	rushPatches  = flag.Bool("rush.patches", false, "neighbours share machines, whose hosts have slow spells")
	rushStalls   = flag.Float64("rush.stalls", 0, "the share of its time for which each node is stopped, for 1 to 30 ms at once")
)

// A rush is the replay's commute, with phones that announce their groups as the clients do.
type rush struct {
	*stage.District
	game     *game.World
	phones   []phone
	zero     time.Duration
	reminded map[reminder]bool
}

type phone struct {
	at, shown  game.Fix
	own        []*stage.Player // its inventory first. A traveller has three more
	team, tile stage.Player
	away       bool // from its cell's edge
}

type reminder struct {
	cell  int32
	group call.Group
}

func newRush(d *stage.District) *rush {
	world, err := game.NewWorld(game.Config{
		Seed: d.Callers.Uint64(), Players: playersPerEdge * len(d.Edges) / *rushThin, Rate: float64(callsPerEdge * len(d.Edges) / *rushThin),
		Duration: *rushLength, Commuters: 0.05, Speedup: *rushSpeedup,
	}, d.City)
	if err != nil {
		d.Failf("%v", err)
	}
	r := &rush{District: d, game: world, phones: make([]phone, world.Players), reminded: map[reminder]bool{}}
	bear := func(p *stage.Player, cell int, method string) {
		d.Call(p, d.Machines[cell], method, func(time.Duration) {})
		d.Pass(20 * ms / time.Duration(len(d.Edges)))
	}
	for number := range world.Teams {
		bear(team(number), int(world.Locate(world.Members(number)[0], 0).Cell), "add")
	}
	for number := range world.Tiles {
		bear(tile(int32(number)), world.TileCell(number), "nearby")
	}
	for number := range r.phones {
		p := &r.phones[number]
		p.at = world.Locate(number, 0)
		p.shown, p.team, p.tile = p.at, *team(world.Team(number)), *tile(p.at.Tile)
		for i := range 4 {
			if world.Travels(number) || i == 0 {
				p.own = append(p.own, &stage.Player{Group: stage.Named("kv", "p"+strconv.Itoa(number)+"/"+strconv.Itoa(i))})
				bear(p.own[i], int(p.at.Cell), "add")
			}
		}
	}
	for number := range r.phones {
		r.announce(&r.phones[number], false)
		d.Pass(stage.WarmUp / time.Duration(len(r.phones)))
	}
	return r
}

func (r *rush) cellOf(p *phone) *stage.Cell { return r.CellOf(r.Machines[p.at.Cell]) }

func (r *rush) announce(p *phone, arriving bool) {
	for _, group := range append([]*stage.Player{&p.team, &p.tile}, p.own...) {
		r.approach(p, group, arriving)
	}
}

func (r *rush) approach(p *phone, group *stage.Player, arriving bool) {
	c, said := r.cellOf(p), reminder{p.at.Cell, group.Group}
	if (arriving || !r.reminded[said]) && (arriving || !c.Out()) {
		at := r.Entry(c, stage.LotsOf(p.own[0])).Process
		at.Post(func() { at.Node.Approach(group.Group, group.Session, call.Caller{}) })
		r.reminded[said] = true
	}
}

// travel has each phone look at its position once a second.
func (r *rush) travel(shift int) {
	const shifts = 100
	if shift%(30*shifts) == 0 {
		clear(r.reminded)
	}
	for number := shift % shifts; number < len(r.phones); number += shifts {
		p := &r.phones[number]
		was := p.at
		if p.at = r.game.Locate(number, r.Now-r.zero); p.at.Tile != was.Tile {
			p.tile = *tile(p.at.Tile)
			r.approach(p, &p.tile, true)
		}
		c, wasAway := r.cellOf(p), p.away
		p.away = r.Entry(c, stage.LotsOf(p.own[0])) != c.Edge
		if arriving := p.at.Cell != was.Cell || wasAway && !p.away; arriving || !p.away && (shift/shifts+number/shifts)%60 == 0 {
			r.announce(p, arriving)
		}
	}
	r.After(time.Second/shifts, func() { r.travel(shift + 1) })
}

func (r *rush) act(a game.Arrival) {
	p := &r.phones[a.Player]
	c, who := r.cellOf(p), ""
	own := p.own[0]
	if r.game.Travels(a.Player) {
		who = ", travellers'"
	}
	switch a.Action {
	case game.AddScore:
		r.CallFrom(c, "bounded-write"+who, &p.team, "add")
	case game.ReadScore:
		r.CallFrom(c, "bounded-read"+who, &p.team, "get")
	case game.UpdatePresence:
		if p.shown.Tile != p.at.Tile {
			r.CallFrom(c, "causal-leave"+who, tile(p.shown.Tile), "update")
			p.shown = p.at
		}
		r.CallFrom(c, "causal-write"+who, &p.tile, "update")
	case game.ReadPresence:
		r.CallFrom(c, "causal-read"+who, &p.tile, "nearby")
	case game.ReadInventory:
		r.CallFrom(c, "strict-read"+who, own, "count")
	case game.UseOther:
		r.CallFrom(c, "strict-other"+who, sim.Pick(r.Callers, p.own[min(1, len(p.own)-1):]...), "add")
	default:
		r.CallFrom(c, "strict-write"+who, own, "add")
	}
}

// keepOneOut has one edge after another out, for a share of the time.
func (r *rush) keepOneOut(share float64) {
	c := sim.Pick(r.Hosts, r.Cells...)
	if c.OutSince != 0 {
		r.keepOneOut(share)
		return
	}
	back := stage.CutOff(r.Town, c.Edge)
	c.OutSince = r.Now
	length := game.LogUniform(r.Hosts, 1, 30) * 1e9
	r.After(time.Duration(length), func() { back(); c.OutSince = 0 })
	r.After(time.Duration(length/share), func() { r.keepOneOut(share) })
}

// begin starts the players. They go on as time passes, until stop.
func (r *rush) begin() (stop func()) {
	everyone := make([]int, len(r.phones))
	for number := range everyone {
		everyone[number] = number
	}
	r.zero = r.Now
	next, stop := iter.Pull(r.game.Traffic(everyone).Arrivals(r.Callers, r.game.Rate, 0, r.game.Duration))
	var await func()
	await = func() {
		if a, more := next(); more {
			r.After(r.zero+a.At-r.Now, func() { r.act(a); await() })
		}
	}
	await()
	r.travel(0)
	return stop
}

// BenchmarkRush says what a metro's frames are for, in each tenth of its commute. All its times are simulated.
func BenchmarkRush(b *testing.B) {
	d := stage.NewDistrict(*rushCity, *rushSeed, firstMetro)
	d.Lanes = 1
	d.Must(b, func() {
		r := newRush(d)
		for _, m := range d.Machines {
			m.Cpu.Slowness = *rushSlowness
		}
		switch {
		case *rushPatches:
			d.InPatches()
		case *rushNoisy:
			d.SharedHosts()
		}
		if *rushStalls > 0 {
			d.StallLong(*rushStalls)
		}
		defer r.begin()()
		for out := *rushOutages * float64(len(d.Edges)); out > 0; out-- {
			r.keepOneOut(min(out, 1))
		}
		traffic := stage.CountTraffic(d.World)
		for range 10 {
			before, counts := d.Counts(), churn(d)
			d.Score = map[string]*stage.Share{}
			d.Pass(*rushLength / 10)
			work, all := d.Counts().Minus(before.Work), cmp.Or(d.Score["all"], &stage.Share{})
			calls := float64(all.Calls)
			done := churnSince(d, counts)
			fmt.Printf("to %v: %.3f%% on time, mean %.2f ms; a call: %.2f frames, %.2f messages, %.2f syncs, %.0f µs\n", d.Now-r.zero, all.Percent(), all.Time.Seconds()*1e3/calls,
				float64(work.Frames)/calls, float64(work.Messages)/calls, float64(work.Syncs)/calls, float64(done["µs"])/calls)
			fmt.Println("CHURN", done)
			traffic.Print(all.Calls)
			stage.PrintScores(d.Score)
		}
	})
}
