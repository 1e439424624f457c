package placement

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

// The owner, in another metro, has not heard that a neighbour of the player's cell is out.
func TestAGroupComesFromAbroadBesideAnOutage(t *testing.T) {
	t.Parallel()
	stage.InMetro(t, 96, func(w *stage.Metro) {
		var later stage.Row
		for i := range 10 {
			from, to := sim.Pick(w.Rand, w.Abroad...), sim.Pick(w.Rand, w.Edges...)
			g, local := stage.Named("inventory", fmt.Sprint("visitor", i)), &sim.TrackedGroup{Group: stage.Named("inventory", fmt.Sprint("local", i))}
			w.NewApp().Write(from, g, nil)
			w.NewApp().Write(to, local.Group, nil)
			w.Pass(3 * time.Second)
			info, _ := w.Inspect(to, local)
			wake := w.Edges[slices.IndexFunc(w.Edges, func(m *sim.Machine) bool { return m != to && slices.Contains(info.Replicas, m.Name) })].Pause()
			w.Pass(time.Second)
			a := w.NewApp()
			a.Write(to, g, nil)
			w.Pass(time.Second)
			for range 6 {
				w.Pass(500 * ms)
				a.Write(to, g, &later)
			}
			w.Pass(time.Second)
			wake()
		}
		mustBeOnTime(later, t, "a visitor's writes from 1.5 s on", 0.98)
	})
}

// nearest gives the metro's edges by their distance from one.
func nearest(w *stage.Metro, to *sim.Machine) []*sim.Machine {
	km := func(m *sim.Machine) float64 { return member.Kilometres(to.Lat, to.Lon, m.Lat, m.Lon) }
	return slices.SortedFunc(slices.Values(w.Edges), func(a, b *sim.Machine) int { return cmp.Compare(km(a), km(b)) })
}

// A team has just moved, and so is due to stay, when its players turn up at the far end of the metro.
func TestLateCallsEndACrowdsStay(t *testing.T) {
	t.Parallel()
	stage.InMetro(t, 96, func(w *stage.Metro) {
		w.AddGroup("score", call.Bounded)
		var back stage.Row
		for i := range 20 {
			home, stadium := w.Trip(28, 34)
			g, a := stage.Named("score", fmt.Sprint("team", i)), w.NewApp()
			a.Write(home, g, nil)
			for k := range 60 {
				place, into := stadium, (*stage.Row)(nil)
				if k >= 20 {
					place, into = home, &back
				}
				w.After(time.Duration(k+1)*time.Second/2, func() { a.Write(nearest(w, place)[k%2], g, into) })
			}
		}
		w.Pass(31 * time.Second)
		mustBeOnTime(back, t, "a team's first 40 writes back home", 0.87)
	})
}

// Over plain HTTP a game's server reads first, which may be on a friend's behalf and so moves nothing.
func TestAPlayersOtherGroupsFollowTheOneThatMoved(t *testing.T) {
	t.Parallel()
	stage.InMetro(t, 96, func(w *stage.Metro) {
		var other stage.Row
		for i := range 40 {
			from, to := w.Trip(24, 30)
			if i%2 == 1 {
				from = sim.Pick(w.Rand, w.Abroad...)
			}
			inventory, quests := stage.Named("inventory", fmt.Sprint("p", i)), stage.Named("kv", fmt.Sprint("p", i, "/quests"))
			a := w.NewApp()
			w.NewApp().Write(from, inventory, nil)
			w.NewApp().Write(from, quests, nil)
			w.After(3*time.Second, func() { read(w, to, inventory) })
			w.After(4*time.Second, func() { a.Write(to, inventory, nil) })
			w.After(5*time.Second, func() { a.Write(to, inventory, nil) })
			w.After(7*time.Second, func() { a.Write(to, quests, &other) })
		}
		w.Pass(8 * time.Second)
		mustBeOnTime(other, t, "another group's first write", 0.98)
	})
}

// The players' home edge is out when they turn up at one of its neighbours.
func TestAFirstCallGoesToTheSuccessorOfAnOwnerThatIsOut(t *testing.T) {
	t.Parallel()
	stage.InMetro(t, 96, func(w *stage.Metro) {
		var plain, announced stage.Row
		for i, home := range w.Edges {
			to := nearest(w, home)[8]
			first, second := stage.Named("inventory", fmt.Sprint("a", i)), stage.Named("inventory", fmt.Sprint("b", i))
			w.NewApp().Write(home, first, nil)
			w.NewApp().Write(home, second, nil)
			w.Pass(3 * time.Second)
			wake := home.Pause()
			w.Pass(2 * time.Second)
			to.Process.Post(func() { to.Process.Node.Approach(call.Group{Name: second.Name}, "", call.Caller{}) })
			w.Pass(300 * ms)
			w.NewApp().Write(to, first, &plain)
			w.NewApp().Write(to, second, &announced)
			w.Pass(time.Second)
			wake()
			w.Pass(2 * time.Second)
		}
		mustBeOnTime(plain, t, "with no word", 0.5)
		mustBeOnTime(announced, t, "after the player's word", 0.75)
	})
}

// A visitor's first call is a server's read. Its next come close behind, or while a voter at home is out.
func TestAGroupComesFromAbroadAfterARead(t *testing.T) {
	t.Parallel()
	stage.InMetro(t, 36, func(w *stage.Metro) {
		for _, gap := range []time.Duration{50 * ms, 3 * time.Second} {
			var later stage.Row
			for i := range 12 {
				from, to := sim.Pick(w.Rand, w.Abroad...), sim.Pick(w.Rand, w.Edges...)
				g, a := &sim.TrackedGroup{Group: stage.Named("inventory", fmt.Sprint("visitor", gap, i))}, w.NewApp()
				w.NewApp().Write(from, g.Group, nil)
				w.Pass(3 * time.Second)
				info, _ := w.Inspect(from, g)
				read(w, to, g.Group)
				wake := w.ByName[info.Replicas[1+i%3]].Pause()
				w.Pass(gap)
				a.Write(to, g.Group, nil)
				w.Pass(time.Second)
				a.Write(to, g.Group, &later)
				w.Pass(time.Second)
				wake()
			}
			mustBeOnTime(later, t, fmt.Sprint("a second after a write that came ", gap, " after"), 1)
		}
	})
}

func read(w *stage.Metro, at *sim.Machine, inventory call.Group) {
	at.Process.Post(func() {
		at.Process.Node.Call(call.Request{Group: inventory, Method: "list", Argument: sim.Encode(sim.Argument{})}, func(call.Reply) {})
	})
}

// A first call from abroad is so slow that its client sends it through the standby too, and so seems to go back and forth.
func TestAHedgedFirstCallDoesNotKeepAGroupAbroad(t *testing.T) {
	t.Parallel()
	stage.InMetro(t, 36, func(w *stage.Metro) {
		var second stage.Row
		for i := range 12 {
			from, to := sim.Pick(w.Rand, w.Abroad...), sim.Pick(w.Rand, w.Edges...)
			g, a := stage.Named("inventory", fmt.Sprint("visitor", i)), w.NewApp()
			w.NewApp().Write(from, g, nil)
			w.Pass(3 * time.Second)
			read(w, to, g)
			w.Pass(120 * ms)
			read(w, nearest(w, to)[1], g)
			for _, into := range []*stage.Row{nil, &second} {
				w.Pass(time.Second)
				a.Write(to, g, into)
			}
		}
		w.Pass(time.Second)
		mustBeOnTime(second, t, "the second write", 1)
	})
}
