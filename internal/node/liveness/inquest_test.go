package liveness_test

import (
	"testing"
	"time"

	"tagalong/internal/node/lanetest"
	"tagalong/internal/node/liveness"
	"tagalong/internal/node/turn"
)

func TestAWitnessThatComesAndGoesNeitherBeginsNorEndsALoss(t *testing.T) {
	n := lanetest.New(t)
	health := n.View.Health
	lostWithin := func(span time.Duration) bool {
		for range span / turn.Tick {
			n.Deliver("c")
			if n.Pass(turn.Tick); health.Lost(b) {
				return true
			}
		}
		return false
	}
	health.Probe(b)
	lostWithin(time.Second)
	for round := range 4 {
		if n.Deliver("c", liveness.Reaches(b)); lostWithin(30 * time.Second) {
			t.Fatalf("in round %d it is lost, though its only witness has reached it within 30 s", round)
		}
	}
	if !lostWithin(21 * time.Second) {
		t.Fatal("it isn't lost, 51 s after anyone reached it")
	}
	if n.Deliver("c", liveness.Reaches(b)); !health.Lost(b) {
		t.Error("a tie ends the loss")
	}
	n.Mesh.Links.Learn("d", "")
	if n.Deliver("d", liveness.Reaches(b)); health.Lost(b) {
		t.Error("it is still lost, though most reach it")
	}
}
