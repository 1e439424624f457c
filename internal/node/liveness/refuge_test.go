package liveness_test

import (
	"testing"
	"time"

	"tagalong/internal/env"
	"tagalong/internal/member"
	"tagalong/internal/node/lanetest"
	"tagalong/internal/node/liveness"
	"tagalong/internal/node/turn"
	"tagalong/internal/wire"
)

// street makes b the standby, and c the third entry.
type street struct{ liveness.Geography }

func (street) Neighbours() []member.ID                { return []member.ID{b, c, member.IDOf("e")} }
func (street) Watchers(member.ID) []member.ID         { return []member.ID{c} }
func (street) Abroad(id member.ID) bool               { return id != b }
func (street) RoundTrip(_, _ member.ID) time.Duration { return 2 * time.Millisecond }

// An appraisal's first two shares are in thousandths.
type appraisal struct {
	yours, mine uint32
	diverted    uint8
}

func (*appraisal) Kind() wire.Kind { return wire.Appraisal }
func (a *appraisal) Code(c *wire.Coder) {
	wire.Uint(c, &a.yours)
	wire.Uint(c, &a.mine)
	wire.Uint(c, &a.diverted)
}

// slowEdge is a node with players, whose peers go on saying the same.
type slowEdge struct {
	env.Host
	tardiness      uint32 // by the word of a sound peer
	standby, third appraisal
	stallEvery     uint64 // ticks
	queue          time.Duration
	refuses        bool
	punctual       bool      // its own calls are
	fourth         appraisal // of a third domain's voter

	node  *lanetest.Node
	ticks uint64
}

func (e *slowEdge) stalls() bool { return e.stallEvery > 0 && e.ticks%e.stallEvery == 0 }

func (e *slowEdge) Overslept() time.Duration { return turn.Tick }

func (e *slowEdge) start(t *testing.T) {
	e.node = lanetest.New(t)
	m := e.node.Mesh
	e.Host, m.Host, m.Health.Geography = m.Host, e, street{m.Health.Geography}
	m.Links.Learn("d", "")
	m.Links.Learn("e", "")
}

func (e *slowEdge) pass(d time.Duration) {
	const unappraised = 1001
	n, health := e.node, e.node.Mesh.Health
	e.standby.yours, e.third.yours, e.fourth.yours = unappraised, unappraised, unappraised
	lane := health.NewView()
	for range d / turn.Tick {
		n.Deliver("b", &e.standby, liveness.Pong())
		n.Deliver("c", &e.third, liveness.Pong())
		n.Deliver("d", &appraisal{yours: e.tardiness}, liveness.Pong())
		n.Deliver("e", &e.fourth, liveness.Pong())
		lane.NoteCall(!e.punctual && e.ticks%2 == 0)
		health.Merge(lane)
		e.ticks++
		health.NextTick(10 * e.ticks)
		if health.ConsiderDiverting(e.queue, e.refuses); e.stalls() {
			n.Stall(turn.Tick / 2)
		}
		n.Pass(turn.Tick)
	}
}

func TestClientsAreSentAwayOnlyIfTheyWouldEndUpBetterOff(t *testing.T) {
	starved := appraisal{mine: 300}
	for name, scene := range map[string]struct {
		slowEdge
		diverts bool
	}{
		"tardy, beside a sound standby":                   {slowEdge{tardiness: 120}, true},
		"tardy, beside a slow standby that takes guests":  {slowEdge{tardiness: 300, standby: appraisal{mine: 80}}, false},
		"tardy, beside a standby that must leave too":     {slowEdge{tardiness: 300, standby: starved}, true},
		"tardy, beside a standby that has left":           {slowEdge{tardiness: 300, standby: appraisal{mine: 80, diverted: 100}}, true},
		"too little tardy for the way to the third entry": {slowEdge{tardiness: 150, standby: starved}, false},
		"tardy, though its own calls are on time":         {slowEdge{tardiness: 300, punctual: true}, false},
		"tardy, like two more of its groups' voters":      {slowEdge{tardiness: 300, third: starved, fourth: starved}, false},
		"stalled a little, among sound edges":             {slowEdge{stallEvery: 16}, true},
		"stalled a little, like two more voters":          {slowEdge{stallEvery: 16, third: starved, fourth: starved}, false},
		"stalled much, like two more voters":              {slowEdge{stallEvery: 5, third: starved, fourth: starved}, true},
		"stalled, among sound edges":                      {slowEdge{stallEvery: 10}, true},
		"stalled, among busy ones that answer late":       {slowEdge{stallEvery: 10, standby: starved, third: starved}, false},
		"a queue, among sound edges":                      {slowEdge{queue: turn.Tick}, true},
		"a queue, where all answer as late":               {slowEdge{queue: turn.Tick, tardiness: 300, standby: starved, third: starved}, false},
		"refusals, where all answer as late":              {slowEdge{queue: turn.Tick, tardiness: 300, standby: starved, third: starved, refuses: true}, true},
	} {
		scene.start(t)
		scene.pass(10 * time.Second)
		if m := scene.node.Mesh; m.Health.DivertedLately(m.Self) != scene.diverts {
			t.Errorf("%s: diverting is %v", name, !scene.diverts)
		}
	}
}

func TestClientsComeBackOnceTheirRefugeIsNearlyAsSlow(t *testing.T) {
	e := &slowEdge{tardiness: 300}
	e.start(t)
	m := e.node.Mesh
	if e.pass(6 * time.Second); !m.Health.Shunned(m.Self) {
		t.Fatal("the scene needs the clients to leave")
	}
	e.standby.mine, e.third.mine = 200, 200
	if e.pass(6 * time.Second); m.Health.Shunned(m.Self) {
		t.Error("they stay away")
	}
}
