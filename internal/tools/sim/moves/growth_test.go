package moves

import (
	"slices"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/tools/city"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
	"tagalong/internal/wire"
)

func inTown(t *testing.T, edges int, play func(*stage.Town)) {
	t.Helper()
	t.Parallel()
	w := stage.NewTown(edges, 1)
	if failure := w.Try(func() {
		w.Open()
		play(w)
	}); failure != "" {
		t.Fatal(failure)
	}
}

func TestOnlyItsFellowVotersSearchTheirVotersForALostDisk(t *testing.T) {
	inTown(t, 96, func(w *stage.Town) {
		lost, stranger := w.ByName["n-e01"], w.ByName["s-e01"]
		players := w.Populate(lost, 20)
		w.Populate(stranger, 200)
		before := stranger.Disk.ReadsAside
		lost.ReplaceDisk(sim.NewDisk())
		lost.Start()
		added := lost.Profile
		added.Name, added.Domain = "added", "new hub"
		w.AddMachine(added).Start()
		w.Pass(2 * time.Second)
		w.Await(sim.RepairWithin, w.Weakness)
		if read := stranger.Disk.ReadsAside - before; read > 0 {
			w.Failf("an edge of another metro has read %d voters", read)
		}
		for _, p := range players {
			for _, m := range w.Machines {
				if voter := m.Disk.VoterOf(p.Group); voter != nil && voter.Header.Config.Number == 1 {
					w.Failf("%s is not repaired at %s", p.Group, m.Name)
				}
			}
		}
	})
}

func TestADrainThatWaitsDoesNotReadTheDirectoryAgainAndAgain(t *testing.T) {
	inTown(t, 96, func(w *stage.Town) {
		const others = 5000
		s, drained := &stage.Stage{World: w.World}, w.ByName["n-e01"]
		w.ByName["r1"] = w.Machines[0] // which takes a stage's commands
		w.Populate(drained, 1)
		loadCell(w, w.ByName["s-e01"], others)
		read := func() (keys int64) {
			for _, m := range s.AllOf(member.Regional) {
				keys += m.Disk.ReadsAside
			}
			return keys
		}
		s.Drop(stage.Anyone, stage.Anyone, wire.Enlist)
		s.SetStanding(member.Draining, drained)
		w.Pass(5 * time.Second)
		before := read()
		if w.Pass(20 * time.Second); read()-before > others {
			w.Failf("the regionals have read %d keys", read()-before)
		}
		s.Heal()
		mustDrain(s, drained)
	})
}

func TestEachBoroughOfAVeryLargeMetroKnowsItsOwnOwners(t *testing.T) {
	if !*stage.Large {
		t.Skip("needs -sim.large")
	}
	spec := city.Sized(city.Far, 640)
	spec.Metros = spec.Metros[:1]
	stage.InCity(t, spec, func(w *stage.Metro) {
		slices.SortFunc(w.Edges, func(a, b *sim.Machine) int { return int(1e6 * (a.Lat - b.Lat)) })
		home, near, far := w.Edges[0], w.Edges[280], w.Edges[600]
		groups := bear(w, home, "southern", 10)
		mustKnowTheWay(w, near, groups, "in its borough")
		if reply := w.CallAt(far, call.Request{Group: groups[0], Method: "dump", Argument: []byte("{}")}); reply.Err != nil || reply.Path&call.ColdRoute == 0 {
			w.Failf("a call from the other borough took path %v: %v", reply.Path, reply.Err)
		}
		inventory := call.Group{Function: "inventory", Name: "ana"}
		w.NewApp().Write(home, inventory, nil)
		w.Pass(3 * time.Second)
		far.Process.Post(func() { far.Process.Node.Approach(call.Group{Name: "ana"}, "", call.Caller{}) })
		if w.Pass(time.Second); far.Disk.VoterOf(inventory) == nil {
			w.Failf("a player's group has not come to it from the other borough")
		}
	})
}
