package stolen

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"tagalong/internal/member"
	"tagalong/internal/node/state"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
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
		w := sim.NewWorld(sim.DrawPlan(rng), rng, nil)
		edges := slices.DeleteFunc(slices.Clone(w.Machines), func(m *sim.Machine) bool { return m.Kind != member.Edge })
		if len(edges) == 0 {
			return
		}
		failure := w.Try(func() {
			w.Found()
			for _, kind := range w.Kinds {
				w.AddGroup(kind.Function, kind.Level)
			}
			thief := sim.Pick(rng, edges...)
			garbleFrames(w, 0.3, thief)
			w.Nemesis.Begin(w)
			for range w.Players {
				w.NewClient(sim.Pick(rng, w.Machines...)).Play()
			}
			for limit := w.Steps + 100_000; w.Now < w.Nemesis.Until && w.Steps < limit; {
				plant(w, thief, sim.Pick(rng, w.Machines...), sim.Pick(rng, w.Groups...))
				until := w.Now + w.UpTo(200*time.Millisecond)
				w.Within(until-w.Now, func() bool { return w.Steps > limit })
			}
		})
		if nodePanicked(failure) || strings.Contains(failure, "condemned a sound disk") {
			t.Fatal(failure)
		}
	})
}

// plant has a thief send a voter a snapshot of its own state, garbled, and then has the voter take the group over.
func plant(w *sim.World, thief, victim *sim.Machine, g *sim.TrackedGroup) {
	voter, p := victim.Disk.VoterOf(g.Group), thief.Process
	if voter == nil || !voter.Header.Exists() || p == nil || thief == victim {
		return
	}
	f := forgeryFor(g, voter)
	if w.Chance(0.5) {
		if encoded, header := wire.Encode(&f.is), new(state.Header); wire.Decode(garble(w.Rand, encoded, encoded), header) == nil {
			f.is = *header
		}
	}
	f.is.Checksum, f.is.Position.Ballot = state.Checksum{}, state.Ballot{Round: voter.Promised.Round + 1, Owner: stage.ID(thief)}
	prefix := sim.SlotPrefix(voter.Slot)
	keys := victim.Disk.KeysUnder(prefix)
	for _, key := range keys {
		value, _ := victim.Disk.Keys.Get(key)
		ch := state.Change{Key: key[len(prefix):], Value: value}
		if w.Chance(2 / float64(len(keys))) {
			if len(value) > 0 && w.Chance(0.7) {
				ch.Value = garble(w.Rand, value, value)
			} else {
				ch.Key = string(garble(w.Rand, []byte(ch.Key+"\x00"), []byte(ch.Key)))
			}
		}
		if wire.Decode(wire.Encode(&ch), new(state.Change)) == nil {
			f.changes = append(f.changes, ch)
			f.is.Checksum.Add(ch.Key, ch.Value)
		}
	}
	p.Post(func() { p.Node.Links().Send(stage.ID(victim), f.byPiece(nil)) })
	w.After(50*time.Millisecond, func() { victim.Campaign(g) })
}
