package liveness_test

import (
	"testing"
	"time"

	"tagalong/internal/node/lanetest"
	"tagalong/internal/node/liveness"
	"tagalong/internal/node/turn"
)

func TestNoiseFollowsTheShareOfLateAnswersAndPasses(t *testing.T) {
	for lateOneIn, want := range map[int]float64{1000: 0, 20: 1} {
		n := lanetest.New(t)
		health := n.View.Health
		for i := 1; i <= 4000; i++ {
			took := health.RoundTrip(b)
			if i%lateOneIn == 0 {
				took += time.Second
			}
			if health.NoteAnswer(b, took); i%10 == 0 {
				n.Pass(turn.Tick)
			}
		}
		if health.Noise() != want {
			t.Errorf("with one answer in %d late, the noise is %v", lateOneIn, health.Noise())
		}
		for range 2 * time.Minute / turn.Tick {
			n.Deliver("c")
			n.Pass(turn.Tick)
		}
		if health.Noise() != 0 {
			t.Errorf("two minutes later it is %v", health.Noise())
		}
	}
}

func TestAStallEndsThePulseOnlyWhereHostsAreNoisy(t *testing.T) {
	for took, pulses := range map[time.Duration]bool{0: true, time.Second: false} {
		n := lanetest.New(t)
		health := n.Mesh.Health
		health.Geography = street{health.Geography}
		for i := range 200 {
			n.Deliver("b", liveness.Pong())
			n.Deliver("c", liveness.Pong())
			n.View.Health.NoteAnswer(c, took)
			if health.NextTick(uint64(20 * i)); i == 195 {
				n.Stall(turn.Tick)
			}
			n.Pass(turn.Tick)
		}
		if promise := health.PromiseTo(b); promise > 0 != pulses || pulses && promise < 20 {
			t.Errorf("beside answers that take %v, its next frame is promised in %d ms", took, promise)
		}
	}
}
