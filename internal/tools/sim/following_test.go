package sim

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/member"
)

// The owner, in another metro, has not heard that a neighbour of the player's cell is out.
func TestAGroupComesFromAbroadBesideAnOutage(t *testing.T) {
	t.Parallel()
	inMetro(t, 96, func(w *metro) {
		var later row
		for i := range 10 {
			from, to := pick(w.rand, w.abroad...), pick(w.rand, w.edges...)
			g, local := named("inventory", fmt.Sprint("visitor", i)), &group{Group: named("inventory", fmt.Sprint("local", i))}
			w.newApp().write(from, g, nil)
			w.newApp().write(to, local.Group, nil)
			w.pass(3 * time.Second)
			info, _ := w.inspect(to, local)
			wake := w.edges[slices.IndexFunc(w.edges, func(m *machine) bool { return m != to && slices.Contains(info.Replicas, m.Name) })].pause()
			w.pass(time.Second)
			a := w.newApp()
			a.write(to, g, nil)
			w.pass(time.Second)
			for range 6 {
				w.pass(500 * ms)
				a.write(to, g, &later)
			}
			w.pass(time.Second)
			wake()
		}
		later.mustBeOnTime(t, "a visitor's writes from 1.5 s on", 0.98)
	})
}

// nearest gives the metro's edges by their distance from one.
func (w *metro) nearest(to *machine) []*machine {
	km := func(m *machine) float64 { return member.Kilometres(to.Lat, to.Lon, m.Lat, m.Lon) }
	return slices.SortedFunc(slices.Values(w.edges), func(a, b *machine) int { return cmp.Compare(km(a), km(b)) })
}

// A team has just moved, and so is due to stay, when its players turn up at the far end of the metro.
func TestLateCallsEndACrowdsStay(t *testing.T) {
	t.Parallel()
	inMetro(t, 96, func(w *metro) {
		w.addGroup("score", call.Bounded)
		var back row
		for i := range 20 {
			home, stadium := w.trip(28, 34)
			g, a := named("score", fmt.Sprint("team", i)), w.newApp()
			a.write(home, g, nil)
			for k := range 60 {
				place, into := stadium, (*row)(nil)
				if k >= 20 {
					place, into = home, &back
				}
				w.after(time.Duration(k+1)*time.Second/2, func() { a.write(w.nearest(place)[k%2], g, into) })
			}
		}
		w.pass(31 * time.Second)
		back.mustBeOnTime(t, "a team's first 40 writes back home", 0.87)
	})
}

// Over plain HTTP a game's server reads first, which may be on a friend's behalf and so moves nothing.
func TestAPlayersOtherGroupsFollowTheOneThatMoved(t *testing.T) {
	t.Parallel()
	inMetro(t, 96, func(w *metro) {
		var other row
		for i := range 40 {
			from, to := w.trip(24, 30)
			if i%2 == 1 {
				from = pick(w.rand, w.abroad...)
			}
			inventory, quests := named("inventory", fmt.Sprint("p", i)), named("kv", fmt.Sprint("p", i, "/quests"))
			a := w.newApp()
			w.newApp().write(from, inventory, nil)
			w.newApp().write(from, quests, nil)
			w.after(3*time.Second, func() { w.read(to, inventory) })
			w.after(4*time.Second, func() { a.write(to, inventory, nil) })
			w.after(5*time.Second, func() { a.write(to, inventory, nil) })
			w.after(7*time.Second, func() { a.write(to, quests, &other) })
		}
		w.pass(8 * time.Second)
		other.mustBeOnTime(t, "another group's first write", 0.98)
	})
}

// The players' home edge is out when they turn up at one of its neighbours.
func TestAFirstCallGoesToTheSuccessorOfAnOwnerThatIsOut(t *testing.T) {
	t.Parallel()
	inMetro(t, 96, func(w *metro) {
		var plain, announced row
		for i, home := range w.edges {
			to := w.nearest(home)[8]
			first, second := named("inventory", fmt.Sprint("a", i)), named("inventory", fmt.Sprint("b", i))
			w.newApp().write(home, first, nil)
			w.newApp().write(home, second, nil)
			w.pass(3 * time.Second)
			wake := home.pause()
			w.pass(2 * time.Second)
			to.process.post(func() { to.process.node.Approach(call.Group{Name: second.Name}, "", call.Caller{}) })
			w.pass(300 * ms)
			w.newApp().write(to, first, &plain)
			w.newApp().write(to, second, &announced)
			w.pass(time.Second)
			wake()
			w.pass(2 * time.Second)
		}
		plain.mustBeOnTime(t, "with no word", 0.5)
		announced.mustBeOnTime(t, "after the player's word", 0.75)
	})
}

// A visitor's first call is a server's read. Its next come close behind, or while a voter at home is out.
func TestAGroupComesFromAbroadAfterARead(t *testing.T) {
	t.Parallel()
	inMetro(t, 36, func(w *metro) {
		for _, gap := range []time.Duration{50 * ms, 3 * time.Second} {
			var later row
			for i := range 12 {
				from, to := pick(w.rand, w.abroad...), pick(w.rand, w.edges...)
				g, a := &group{Group: named("inventory", fmt.Sprint("visitor", gap, i))}, w.newApp()
				w.newApp().write(from, g.Group, nil)
				w.pass(3 * time.Second)
				info, _ := w.inspect(from, g)
				w.read(to, g.Group)
				wake := w.byName[info.Replicas[1+i%3]].pause()
				w.pass(gap)
				a.write(to, g.Group, nil)
				w.pass(time.Second)
				a.write(to, g.Group, &later)
				w.pass(time.Second)
				wake()
			}
			later.mustBeOnTime(t, fmt.Sprint("a second after a write that came ", gap, " after"), 1)
		}
	})
}

func (w *metro) read(at *machine, inventory call.Group) {
	at.process.post(func() {
		at.process.node.Call(call.Request{Group: inventory, Method: "list", Argument: encode(argument{})}, func(call.Reply) {})
	})
}

// A first call from abroad is so slow that its client sends it through the standby too, and so seems to go back and forth.
func TestAHedgedFirstCallDoesNotKeepAGroupAbroad(t *testing.T) {
	t.Parallel()
	inMetro(t, 36, func(w *metro) {
		var second row
		for i := range 12 {
			from, to := pick(w.rand, w.abroad...), pick(w.rand, w.edges...)
			g, a := named("inventory", fmt.Sprint("visitor", i)), w.newApp()
			w.newApp().write(from, g, nil)
			w.pass(3 * time.Second)
			w.read(to, g)
			w.pass(120 * ms)
			w.read(w.nearest(to)[1], g)
			for _, into := range []*row{nil, &second} {
				w.pass(time.Second)
				a.write(to, g, into)
			}
		}
		w.pass(time.Second)
		second.mustBeOnTime(t, "the second write", 1)
	})
}
