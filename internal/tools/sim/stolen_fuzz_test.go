package sim

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"tagalong/internal/member"
	"tagalong/internal/node/state"
	"tagalong/internal/wire"
)

// FuzzStolenEdge plays a seed in which one edge garbles its frames, and hands other nodes garbled states with the right checksums.
// Those groups may then answer anything; but no node may panic, or give up its disk.
func FuzzStolenEdge(f *testing.F) {
	for seed := range uint64(200) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		t.Parallel()
		rng := rand.New(rand.NewPCG(seed, 0))
		w := newWorld(drawPlan(rng), rng, nil)
		edges := slices.DeleteFunc(slices.Clone(w.machines), func(m *machine) bool { return m.Kind != member.Edge })
		if len(edges) == 0 {
			return
		}
		failure := w.try(func() {
			w.found()
			for _, kind := range w.kinds {
				w.addGroup(kind.function, kind.level)
			}
			thief := pick(rng, edges...)
			w.garbleFrames(0.3, thief)
			w.nemesis.begin(w)
			for range w.players {
				w.newClient(pick(rng, w.machines...)).play()
			}
			for limit := w.steps + 100_000; w.now < w.nemesis.until && w.steps < limit; {
				w.plant(thief, pick(rng, w.machines...), pick(rng, w.groups...))
				until := w.now + w.upTo(200*time.Millisecond)
				w.within(until-w.now, func() bool { return w.steps > limit })
			}
		})
		if nodePanicked(failure) || strings.Contains(failure, "condemned a sound disk") {
			t.Fatal(failure)
		}
	})
}

// plant has a thief send a voter a snapshot of its own state, garbled, and then has the voter take the group over.
func (w *world) plant(thief, victim *machine, g *group) {
	voter, p := victim.disk.voterOf(g.Group), thief.process
	if voter == nil || !voter.Header.Exists() || p == nil || thief == victim {
		return
	}
	f := forgeryFor(g, voter)
	if w.chance(0.5) {
		if encoded, header := wire.Encode(&f.is), new(state.Header); wire.Decode(garble(w.rand, encoded, encoded), header) == nil {
			f.is = *header
		}
	}
	f.is.Checksum, f.is.Position.Ballot = state.Checksum{}, state.Ballot{Round: voter.Promised.Round + 1, Owner: thief.id()}
	prefix := slotPrefix(voter.Slot)
	keys := victim.disk.keysUnder(prefix)
	for _, key := range keys {
		value, _ := victim.disk.keys.Get(key)
		ch := state.Change{Key: key[len(prefix):], Value: value}
		if w.chance(2 / float64(len(keys))) {
			if len(value) > 0 && w.chance(0.7) {
				ch.Value = garble(w.rand, value, value)
			} else {
				ch.Key = string(garble(w.rand, []byte(ch.Key+"\x00"), []byte(ch.Key)))
			}
		}
		if wire.Decode(wire.Encode(&ch), new(state.Change)) == nil {
			f.changes = append(f.changes, ch)
			f.is.Checksum.Add(ch.Key, ch.Value)
		}
	}
	p.post(func() { p.node.Links().Send(victim.id(), f.byPiece(nil)) })
	w.after(50*time.Millisecond, func() { victim.campaign(g) })
}
