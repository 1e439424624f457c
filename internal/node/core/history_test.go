package core

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"tagalong/internal/node/frames"
	"tagalong/internal/node/shared"
	"tagalong/internal/node/state"
	"tagalong/internal/node/turn"
)

func TestTheHistoryKeepsEachGroupsLatestStepsWithinItsRoom(t *testing.T) {
	const room = 256 << 10
	var h history
	var groups [5]struct {
		last  slot
		steps []step
	}
	rng := rand.New(rand.NewPCG(1, 1))
	for n := range uint64(5000) {
		g := &groups[rng.IntN(len(groups))]
		s := step{To: state.Position{Ballot: state.Ballot{Round: n / 100}, Seq: n}, Changes: bytes.Repeat([]byte{byte(n)}, 1<<rng.IntN(16))}
		if len(g.steps) > 0 {
			s.From = g.steps[len(g.steps)-1].To
		}
		g.last, g.steps = h.add(&entry{step: s, before: g.last}, room), append(g.steps, s)
		kept := 0
		for _, g := range groups {
			i := len(g.steps)
			for _, e := range h.back(g.last) {
				if i--; e.From != g.steps[i].From || e.To != g.steps[i].To || !bytes.Equal(e.Changes, g.steps[i].Changes) {
					t.Fatalf("after %d steps, the one to %v is read as the one to %v", n, g.steps[i].To, e.To)
				}
				kept += len(e.Changes)
			}
		}
		if h.bytes > room || n > 500 && kept < room/3 {
			t.Fatalf("after %d steps it keeps %d bytes in %d", n, kept, h.bytes)
		}
	}
	if h.add(&entry{step: step{Changes: make([]byte, room)}}, -1) != (slot{}) || h.bytes != 0 {
		t.Errorf("with no room it keeps %d bytes", h.bytes)
	}
}

func TestAFullHistoryAllocatesNothingForAStep(t *testing.T) {
	r := &Replica{table: &Table{budget: 8 << 20, View: shared.View{Agenda: &turn.Agenda{Lanes: 1}}}}
	r.Header.Bytes = 1 << 20
	changes := make([]byte, 200)
	write := func() {
		for range 100 {
			from := r.Header.Position
			r.Header.Position.Seq++
			r.remember(step{From: from, To: r.Header.Position, Changes: changes})
		}
	}
	for r.table.history.dropped == 0 {
		write()
	}
	if n := testing.AllocsPerRun(100, write); n > 0 {
		t.Errorf("a hundred steps take %v allocations", n)
	}
	if got, want := int64(r.table.bytes.Total()), r.table.budget/4; got != want {
		t.Errorf("eviction counts %d bytes of %d", got, want)
	}
}

func TestASliceEndsOnlyAtAStateThatTheGroupHasPassedThrough(t *testing.T) {
	links := &frames.Links{Inbox: new(frames.Inbox)}
	site, voter := &link{voter: state.VoterID{Serial: copySerial}}, &link{}
	for _, c := range []struct {
		name          string
		to            *link
		with, after   func(*Replica)
		isACheckpoint bool
	}{
		{"a write", voter, nil, nil, true},
		{"a later write of no key, which may be lost", site, func(r *Replica) { r.Header.Position.Seq++ }, nil, false},
		{"an earlier config, for a voter", voter, nil, func(r *Replica) { r.Header.Config.Number++ }, false},
		{"an unpublished config, for a voter", voter, nil, func(r *Replica) { r.Header.Published++ }, false},
		{"an earlier config, for a site", site, nil, func(r *Replica) { r.Header.Config.Number++ }, true},
	} {
		r := &Replica{table: &Table{budget: 8 << 20, View: shared.View{Agenda: &turn.Agenda{Lanes: 1}, Links: links.NewPort(new(turn.Agenda))}}}
		at := state.Position{Seq: checkpointWrites}
		r.Header = state.Header{Position: at, Base: at, Bytes: 1 << 20}
		if c.with != nil {
			c.with(r)
		}
		r.remember(step{To: at})
		if c.after != nil {
			c.after(r)
		}
		var header state.Header
		e, _ := r.table.history.get(r.lastStep)
		if stops := r.stopAt(&e, c.to, &header); stops != c.isACheckpoint || stops && header.Position != at {
			t.Errorf("%s: stops is %v, at %v", c.name, stops, header.Position)
		}
	}
}
