package game

import (
	"slices"
	"testing"
	"time"

	"tagalong/internal/tools/city"
)

func TestFewTravellersPassAnEdgeAndNoneIsMissed(t *testing.T) {
	c, err := city.Load("far-400")
	if err != nil {
		t.Fatal(err)
	}
	w, err := NewWorld(Config{Seed: 3, Players: 10_000, Rate: 1000, Duration: 5 * time.Minute, Commuters: 0.05, Speedup: 6}, c)
	if err != nil {
		t.Fatal(err)
	}
	visitors, travellers := map[int][]int{}, 0
	for player := range w.Players {
		if !w.Travels(player) {
			continue
		}
		travellers++
		for at := time.Duration(0); at <= w.Duration; at += time.Second {
			cell := int(w.Locate(player, at).Cell)
			visitors[cell] = append(visitors[cell], player)
		}
	}
	listed := 0
	for cell, players := range visitors {
		passing := w.Passing(func(edge int) bool { return edge == cell })
		listed += len(passing)
		for _, player := range slices.Compact(players) {
			if !slices.Contains(passing, player) {
				t.Fatalf("player %d comes to %s unexpected", player, c.Nodes[cell].Name)
			}
		}
	}
	if len(visitors) < 100 || listed > len(visitors)*travellers/10 {
		t.Errorf("%d cells expect %d of %d travellers in all", len(visitors), listed, travellers)
	}
}
