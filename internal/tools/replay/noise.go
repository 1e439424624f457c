package replay

import (
	_ "embed"
	"encoding/json"
	"fmt"
	"iter"
	"math/rand/v2"
	"time"

	"tagalong/client"
	"tagalong/internal/call"
	"tagalong/internal/tools/replay/game"
)

//go:embed burner.ts
var burnerSource []byte

const (
	burner = "burner"
	// Noise is calls of just under a millisecond: this many a second, or twice the capacity of a cluster that is very small.
	burnFor, noiseRate = 900 * time.Microsecond, 4000
	noisyPhones        = 200
)

// noise makes one call of a kind of it.
type noise func(n *noisemakers, r *rand.Rand) *step

// noisyGroup is a crowd that writes to one group, in the busiest cell.
func noisyGroup(n *noisemakers, r *rand.Rand) *step {
	return n.burn("noisy group's calls", n.crowd[r.IntN(noisyPhones)], n.group(0), "add")
}

// noisyFunction is a dear function that is called all over the city.
func noisyFunction(n *noisemakers, r *rand.Rand) *step {
	i := r.IntN(noisyPhones)
	return n.burn("noisy function's calls", n.spread[i], n.group(1+i), "add")
}

// noisyPlayer is one token that reads many groups as fast as it likes.
func noisyPlayer(n *noisemakers, r *rand.Rand) *step {
	return n.burn("noisy player's calls", n.player, n.group(1+r.IntN(noisyPhones)), "get")
}

// noisemakers have a lane of their own, so that they hold up no quiet player in the generator.
type noisemakers struct {
	run           *run
	lane          *lane
	cell          int
	crowd, spread []*phone
	player        *phone
	rounds        int
	ash           int // that so many rounds leave
}

func newNoisemakers(r *run) *noisemakers {
	r.addLane()
	n := &noisemakers{run: r, lane: r.lanes[len(r.lanes)-1], cell: r.game.busiestCell()}
	for i := range 1 + noisyPhones {
		r.recorder.except[n.group(i).Name] = false // their totals are checked
	}
	return n
}

func (n *noisemakers) group(i int) call.Group { return n.run.group(burner, "noise", i) }

func (n *noisemakers) prepare() error {
	r := n.run
	if err := r.deploy("ts", map[string][]byte{burner: burnerSource}); err != nil {
		return err
	}
	minted, err := r.office().MintToken(r.ctx, "noisy", 2*maxDuration)
	if err != nil {
		return fmt.Errorf("mint the noisy player's token: %w", err)
	}
	launch := func(cell int, token string) *phone {
		p := n.lane.newPhone(cell)
		p.token = token
		p.launch()
		return p
	}
	for i := range noisyPhones {
		n.crowd, n.spread = append(n.crowd, launch(n.cell, "")), append(n.spread, launch(r.net.edges[i%len(r.net.edges)], ""))
	}
	n.player = launch(n.cell, minted.Token)
	return n.calibrate()
}

// calibrate finds how many rounds take the time that is wanted, by the quickest of some calls with few and with many.
func (n *noisemakers) calibrate() error {
	const tries, plenty = 15, 4 * time.Millisecond
	quickest := func(rounds int) (least time.Duration, err error) {
		req := client.Request{Function: burner, Group: n.group(0).Name, Method: "get", Argument: fmt.Appendf(nil, `{"rounds":%d}`, rounds), Timeout: call.MaxTimeout}
		least = unset
		for i := 0; i < tries && err == nil; i++ {
			began := time.Now()
			_, err = n.crowd[0].app.Load().server.Call(n.run.ctx, req)
			least = min(least, time.Since(began))
		}
		return least, err
	}
	idle, err := quickest(0)
	rounds, took := 1000, idle
	for ; err == nil && took-idle < plenty; took, err = quickest(rounds) {
		rounds *= 2
	}
	if err != nil {
		return fmt.Errorf("time the noisy function: %w", err)
	}
	n.rounds, n.ash = rounds*int(burnFor)/int(took-idle), 1
	for range n.rounds {
		n.ash = n.ash * 75 % 65537
	}
	return nil
}

func (n *noisemakers) setup() []iter.Seq[*step] {
	return oneStage(noisyPhones, func(i int) *step { return newStep(n.spread[i], n.group(1+i), "get", `{}`) })
}

func (n *noisemakers) burn(timing string, p *phone, group call.Group, method string) *step {
	s := newStep(p, group, method, `{"rounds":%d}`, n.rounds)
	if s.timing = timing; !isRead(method) {
		s.change = 1
	}
	s.then = func(res *result) {
		var got struct{ Ash int }
		if res.err == nil && (json.Unmarshal(res.reply.Result, &got) != nil || got.Ash != n.ash) {
			n.run.ledger.wrongAnswer(group, res.reply.Result)
		}
	}
	return s
}

// play makes a noise from one time until another; or none, if it is nil.
func (n *noisemakers) play(kind noise, capacity float64, from, until time.Duration) {
	if kind != nil {
		random := rand.New(rand.NewPCG(n.run.Seed, uint64(from)))
		for at := range game.Poisson(random, min(noiseRate, 2*capacity), until-from) {
			if !n.lane.playUntil(from + at) {
				return
			}
			n.run.send(from+at, kind(n, random))
		}
	}
	n.lane.playUntil(until)
}
