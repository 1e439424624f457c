package clocks

import (
	"time"

	"tagalong/internal/call"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

// These are about the writes of a cut-off site, while the cluster's time lags or is put back.

func trustDisk(q stage.Square, m *sim.Machine) {
	q.TrustsDisks, q.KeepsMemory = true, false
	restartAfter(q, m, time.Second, func() {})
}

// putInCut demands that a key which c takes in a cut lasts as long as any, though it is handed in after half of that.
func putInCut(q stage.Square, heal func()) {
	v, began := q.At(q.C, "ann"), q.Now
	q.Want(q.Try(v, putBriefly(v)), stage.Local)
	q.Pass(lifetime / 2)
	heal()
	mustLast(q, "ann", began)
}

// writeAhead puts the time an hour ahead, and leaves a key with a stamp by that.
func writeAhead(q stage.Square, player string) {
	q.Plaza.Stamped = false
	q.Jump(time.Hour)
	v := q.At(q.Owner, player)
	v.Skew = time.Hour
	q.Set(v, stage.Yes)
	q.OpenSites()
}

// putBackBeside puts the time right while a site is cut off.
func putBackBeside(q stage.Square, site *sim.Machine) {
	sim.SetClocks(q.Machines, 0)
	q.Pass(time.Second)
	q.AcceptClocks(allBut(q.Stage, site))
}

var _ = Stories.Tell(
	stage.OnSquare("a site runs through a power cut, and a key that it takes keeps its length", func(q stage.Square) {
		q.KeepsMemory = false
		heal := q.Isolate(q.C)
		q.CutPower(allBut(q.Stage, q.C), time.Minute)
		q.Pass(10 * time.Second)
		putInCut(q, heal)
	}, "a lag stretches a sheet's lifetimes"),

	stage.OnSquare("a site doubts a time that lags, and a key that it takes keeps its length", func(q stage.Square) {
		trustDisk(q, q.C)
		lag(q)
		q.Pass(3 * time.Second)
		heal := cutOff(q, q.C)
		restartAfter(q, q.C, time.Second, func() {})
		putInCut(q, heal)
	}),

	stage.OnSquare("a stamp that is far ahead is taken back while a site has a sheet", func(q stage.Square) {
		writeAhead(q, "bob")
		q.Jump(0)
		q.OpenSites()
		heal, ann, server := cutOff(q, q.C), q.At(q.C, "ann"), q.At(q.C, "")
		q.Set(ann, stage.Local)
		q.Set(server, stage.Local)
		q.Set(q.At(q.Owner, "bob"), stage.Yes)
		heal()
		for _, v := range []*sim.Visitor{ann, server} {
			if v.ComeHome(); v.Lost > 0 {
				q.Failf("a session is lost")
			}
		}
		q.Plaza.MustAgree(ann, server)
	}, "a stamp that is taken back drops every sheet"),

	stage.OnSquare("a sheet has a write from before the time was put back, and its key is written after that", func(q stage.Square) {
		writeAhead(q, "bob")
		heal, bob := cutOff(q, q.C), q.At(q.C, "bob")
		bob.Skew = time.Hour
		q.Set(bob, stage.Local)
		putBackBeside(q, q.C)
		later := q.Set(q.At(q.Owner, "bob"), stage.Yes)
		heal()
		if shown := q.Plaza.MustAgree()["bob"]; shown != later.Number {
			q.Failf("write %d has replaced the later %d", shown, later.Number)
		}
	}, "a sheet passes a jump of the time"),

	stage.OnSquare("a write is given up at a site whose copy has a stamp that is far ahead", func(q stage.Square) {
		writeAhead(q, "")
		q.Jump(0)
		q.OpenSites()
		defer cutOff(q, q.C)()
		server := q.At(q.C, "")
		server.Unsettled = server.Begin("set", stage.OwnKey(server))
		if err := sim.Outcome(q.World, server.Settle).Err; err == nil || err.Code != call.NoQuorum {
			q.Failf("the site gives %v, though an attempt would still take effect at the owner", err)
		}
	}, "a site settles a write by a stamp that is far ahead"),
)
