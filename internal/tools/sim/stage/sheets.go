package stage

import (
	"testing"

	"tagalong/internal/call"
	"tagalong/internal/tools/sim"
)

// Square is a stage with a plaza on owner, a and b. It has sites at c and d.
type Square struct {
	*Stage
	Plaza *sim.Plaza
}

func (s *Stage) square() Square {
	s.Demand("deploy", s.PlacesDeployment(0))
	q := Square{s, s.NewPlaza("square")}
	q.MustWrite(q.At(s.Owner, ""), "clear", sim.Argument{Key: "first"}, call.SavedYes)
	q.Settle()
	return q
}

// Settle gives the plaza its voters and its sites.
func (q Square) Settle() {
	own := q.G
	q.G = &sim.TrackedGroup{Group: q.Plaza.Group, Level: call.Causal}
	q.SettleOn(q.Owner, q.A, q.B)
	q.G = own
	q.OpenSites()
}

func (q Square) OpenSites() {
	for range 2 {
		q.Look(q.At(q.C, ""))
		q.Look(q.At(q.D, ""))
		q.Pass(300 * ms)
	}
}

func (q Square) At(entry *sim.Machine, player string) *sim.Visitor {
	v := q.Plaza.NewVisitor(player)
	v.Entry = entry
	return v
}

func (q Square) Try(v *sim.Visitor, m *sim.Move) call.Reply {
	return sim.Outcome(q.World, func(then func(call.Reply)) { v.Write(m, then) })
}

func (q Square) Want(reply call.Reply, saved call.Saved) {
	if reply.Err != nil || reply.Saved != saved {
		q.Failf("a call gives %v with saved=%d, and not %d", reply.Err, reply.Saved, saved)
	}
}

func (q Square) MustWrite(v *sim.Visitor, method string, arg sim.Argument, saved call.Saved) *sim.Move {
	m := v.Begin(method, arg)
	q.Want(q.Try(v, m), saved)
	return m
}

// Set writes a visitor's own key, or else k.
func (q Square) Set(v *sim.Visitor, saved call.Saved) *sim.Move {
	return q.MustWrite(v, "set", OwnKey(v), saved)
}

func OwnKey(v *sim.Visitor) sim.Argument {
	if v.Caller.ID == "" {
		return sim.Argument{Key: "k"}
	}
	return sim.Argument{Key: v.Caller.ID, Lat: 600_000}
}

func (q Square) Look(v *sim.Visitor) call.Reply {
	return sim.Outcome(q.World, func(then func(call.Reply)) { v.Read(false, then) })
}

func OnSquare(name string, play func(Square), catches ...string) Story {
	return Story{name, Causal, func(s *Stage) { play(s.square()) }, catches}
}

const Local, Yes = call.SavedLocal, call.SavedYes

// ShowsOnSquare plays a story of local keys whose check is expected to fail.
func ShowsOnSquare(t *testing.T, name string, play func(Square) error) {
	Shows(t, name, func(s *Stage) error { return play(s.square()) })
}
