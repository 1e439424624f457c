package sheets

import (
	"tagalong/internal/call"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

// meetNewCode has a player's write on a sheet, and then a release decide on it at the owner.
func meetNewCode(q stage.Square, release int, decide func(*sim.Visitor, *sim.Move)) *sim.Visitor {
	cut(q, q.C)
	ann, again := q.At(q.C, "ann"), q.At(q.Owner, "ann")
	own := q.Set(ann, stage.Local)
	deploy(q, release)
	decide(again, own)
	return ann
}

// Sheets that have answered only players, which pass a change of code without their IDs.
var _ = Stories.Tell(
	stage.OnSquare("players' writes outlast a deploy in a cut that outlasts request records", func(q stage.Square) {
		ann := meetNewCode(q, 1, func(_ *sim.Visitor, m *sim.Move) { q.Want(arrive(q, m, q.Owner), stage.Yes) })
		eve := q.At(q.Owner, "eve")
		q.MustWrite(eve, "swap", stage.OwnKey(eve), stage.Yes)
		age(q)
		mustEndWith(q, map[string]*sim.Move{"ann": q.Set(ann, stage.Local)}, ann)
	}, "a player's sheet needs its IDs"),

	stage.OnSquare("players' writes outlast a deploy on a sheet with no list, and a replaced one doesn't run again", func(q stage.Square) {
		shortenLists(q, q.C)
		cut(q, q.C)
		ann := q.At(q.C, "ann")
		replaced, last := q.Set(ann, stage.Local), q.Set(ann, stage.Local)
		deploy(q, sim.MovedRelease)
		mustEndWith(q, map[string]*sim.Move{"ann": last}, ann)
		wantError(q, arrive(q, replaced, q.Owner), call.RequestExpired)
	}),

	stage.OnSquare("new code runs a player's write of a sheet on another key, and forgets it", func(q stage.Square) {
		ann := meetNewCode(q, sim.MovedRelease, func(_ *sim.Visitor, m *sim.Move) { q.Want(arrive(q, m, q.Owner), stage.Yes) })
		age(q)
		loseSheet(q, ann)
	}, "a player's write that only the owner decides is no clash"),

	stage.OnSquare("new code fences off a player's write of a sheet", func(q stage.Square) {
		loseSheet(q, meetNewCode(q, sim.ReadingRelease, func(v *sim.Visitor, m *sim.Move) {
			lose(q, v, m, nil)
			q.Want(sim.Outcome(q.World, v.Settle), 0)
		}))
	}),

	stage.OnSquare("new code gives a player's write of a sheet another value", func(q stage.Square) {
		loseSheet(q, meetNewCode(q, sim.PaddingRelease, func(_ *sim.Visitor, m *sim.Move) { q.Want(arrive(q, m, q.Owner), stage.Yes) }))
	}, "two codes' values of one write are both shown"),

	stage.OnSquare("a player's write of a sheet is given up, and expires under new code", func(q stage.Square) {
		loseSheet(q, meetNewCode(q, 1, func(v *sim.Visitor, m *sim.Move) {
			age(q)
			lose(q, v, m, nil)
			wantError(q, sim.Outcome(q.World, v.Settle), call.RequestExpired)
		}))
	}, "a write that is settled by its age is no clash"),
)
