package liveness_test

import (
	"testing"
	"time"

	"tagalong/internal/member"
	"tagalong/internal/node/lanetest"
	"tagalong/internal/node/turn"
	"tagalong/internal/wire"
)

var b, c = member.IDOf("b"), member.IDOf("c")

func TestASilentPeerIsDownIfAnotherSpeaks(t *testing.T) {
	n := lanetest.New(t)
	health := n.View.Health
	health.Probe(b)
	if n.Pass(turn.Tick); len(n.Take("b", wire.Ping)) == 0 || !health.Up(b) {
		t.Fatal("it must be asked, and given time")
	}
	for range 20 {
		n.Pass(turn.Tick)
		n.Deliver("c")
	}
	if health.Up(b) || !health.Up(c) || health.Isolated() || health.Lost(b) {
		t.Errorf("down: %v, isolated: %v, lost: %v", health.Down(), health.Isolated(), health.Lost(b))
	}
}

func TestANodeThatHearsNobodyBlamesItself(t *testing.T) {
	n := lanetest.New(t)
	health := n.View.Health
	health.Probe(b)
	if n.Pass(time.Second); !health.Isolated() || health.Verdicts() != 0 {
		t.Fatalf("isolated: %v, down: %v", health.Isolated(), health.Down())
	}
	if n.Deliver("c"); health.Isolated() || !health.Up(b) {
		t.Errorf("after a frame, isolated: %v, down: %v", health.Isolated(), health.Down())
	}
}

func TestALateAnswerCountsOnceMergedAndThenFades(t *testing.T) {
	n := lanetest.New(t)
	health := n.View.Health
	if health.NoteAnswer(b, time.Second); health.Slow(b) {
		t.Error("the lane has changed the detector")
	}
	if n.Turn(); !health.Slow(b) || health.Slow(c) {
		t.Error("only b is slow")
	}
	if n.Pass(30 * time.Second); health.Slow(b) {
		t.Error("b is slow for good")
	}
}

func TestAPeerIsOutOnlyOnceItsVerdictHasOutlastedAStall(t *testing.T) {
	n := lanetest.New(t)
	health := n.View.Health
	for health.Probe(b); health.Up(b); n.Pass(turn.Tick) {
		n.Deliver("c")
	}
	if out := health.Out(); len(out) > 0 {
		t.Errorf("%v are out at once", out)
	}
	if n.Pass(6 * turn.Tick); len(health.Out()) != 1 || health.Out()[0] != b {
		t.Errorf("%v are out, and not %v", health.Out(), b)
	}
}
