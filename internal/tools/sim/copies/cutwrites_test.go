package copies

import (
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/session"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

// cutGroup is a group of "purse kv" whose site at c has lost the owner. No write to it is blind and of a declared key.
type cutGroup struct {
	stage.Aside
	back func()
}

// mustRefuse demands that the site takes no such write, and says that it hasn't.
func (g cutGroup) mustRefuse(token, method, argument, id string) {
	g.mustRefuseCall(call.Request{Group: g.Group, Method: method, Argument: []byte(argument), ID: id, Session: token})
}

func (g cutGroup) mustRefuseCall(req call.Request) {
	if reply := g.CallAt(g.C, req); reply.Err == nil || reply.Err.Code != call.NoQuorum || reply.Err.MaybeApplied {
		g.Failf("%s at the cut-off site gives %s, %+v", req.Method, reply.Result, reply.Err)
	}
}

func (g cutGroup) atOwner(method, argument, id, want string) {
	g.Expect(g.Owner.Name, stage.Invoking(g.Group, method, argument, id), want)
}

func (g cutGroup) endsWithAll(counts, values string) {
	g.back()
	g.Pass(10 * time.Second)
	mustHave(g.Aside, counts, values)
	g.Expect(g.C.Name, stage.Invoking(g.Group, "dump", `{}`, ""), `{"counts":`+counts+`,"values":`+values+`}`)
	awaitKept(g.Aside, 0, "")
}

// Each case lost data or gave a wrong answer while a cut-off site took any write. TestNothingWaitsForSitesOfWhichOneIsAlwaysOut has one more.
func TestACutOffSiteTakesNoWriteThatCouldGoWrong(t *testing.T) {
	t.Parallel()
	const addFive, spendOne = `{"key":"n","n":5}`, `{"key":"n","n":1}`
	prolong := func(cutLasts time.Duration) func(cutGroup) {
		return func(g cutGroup) {
			g.atOwner("open", `{"n":7,"lat":86400000}`, "", `{}`)
			g.mustRefuse("", "renew", `{"lat":60000}`, g.TimedID(0))
			g.mustRefuse("", "open", `{"n":1,"lat":1000}`, g.TimedID(0))
			g.Sleep(cutLasts)
			g.endsWithAll(`{"n":1}`, `{}`)
			g.atOwner("hit", `{"n":0}`, "", `{"count":7}`)
		}
	}
	freeze := func(g cutGroup) {
		g.FreezeTogether([]*sim.Machine{g.C})
		g.mustRefuse("", "open", `{"n":1,"lat":20000}`, g.TimedID(0))
		g.C.Skew = 0
		g.endsWithAll(`{"n":1}`, `{}`)
	}
	for name, play := range map[string]func(cutGroup){
		"two-sites-take-one-count": func(g cutGroup) {
			g.mustRefuse("", "take", stage.CountN, g.TimedID(0))
			g.atOwner("take", stage.CountN, "", `{"count":1}`)
			g.endsWithAll(`{}`, `{}`)
		},
		"skipped-delete-gives-adds-back": func(g cutGroup) {
			id := g.TimedID(0)
			g.mustRefuse("", "bump", addFive, g.TimedID(0))
			g.mustRefuse("", "take", stage.CountN, id)
			g.atOwner("take", stage.CountN, id, `{"count":1}`)
			g.endsWithAll(`{}`, `{}`)
		},
		"long-cut-outlasts-renewed-counter": prolong(time.Hour),
		"late-addfor-loses-saved-adds":      prolong(0),
		"local-write-is-refused-later": func(g cutGroup) {
			g.mustRefuse("", "spend", spendOne, g.TimedID(0))
			g.atOwner("spend", spendOne, "", `{"count":0}`)
			g.endsWithAll(`{"n":0}`, `{}`)
		},
		"rerun-lags-before-upgrade-finish": freeze,
		"cut-off-site-falls-behind":        freeze,
		"late-write-runs-withdrawn-hook": func(g cutGroup) {
			g.DeployExport("purse kv")
			g.mustRefuse("", "add", addFive, g.TimedID(0))
			g.endsWithAll(`{"n":1}`, `{}`)
		},
		"reader-goes-back-beside-a-retried-put": func(g cutGroup) {
			r := &onlooker{Aside: g.Aside, entry: g.C}
			putAs(g.Aside, "ann", g.Owner)
			for _, name := range []string{"bob", "ann"} {
				g.mustRefuse("", "put", stage.Putting("k", name), idOf(name))
				r.read()
			}
			g.endsWithAll(`{"n":1}`, `{"k":"ann"}`)
			if r.read(); r.wentBack() != nil {
				g.Failf("%v", r.wentBack())
			}
		},
		"ended-clients-local-write-lands-last": func(g cutGroup) {
			first := stage.Invoking(g.Group, "put", stage.Putting("k", "first"), g.TimedID(0))
			first.Order.Nonce = 1
			g.mustRefuseCall(first)
			g.atOwner("put", stage.Putting("k", "next"), g.TimedID(0), `{}`)
			g.endsWithAll(`{"n":1}`, `{"k":"next"}`)
		},
		"late-write-passes-local-write-at-its-site": func(g cutGroup) {
			late, next := stage.Invoking(g.Group, "add", addFive, g.TimedID(0)), stage.Invoking(g.Group, "take", stage.CountN, g.TimedID(0))
			late.Order, next.Order = call.Order{Nonce: 1}, call.Order{Nonce: 1, Stops: []string{late.ID}}
			g.mustRefuseCall(next)
			g.mustRefuseCall(late)
			g.endsWithAll(`{"n":1}`, `{}`)
		},
		"resent-write-outlives-its-cause": func(g cutGroup) {
			g.mustRefuse("", "put", putCause, g.TimedID(0))
			seen := g.CallWith("", g.C, "dump", `{}`, "")
			mustLack(g.Aside, seen.Session, g.C, "cause")
			g.Destroy(g.C)
			g.C.Start()
			g.endsWithAll(`{"n":1}`, `{}`)
			g.MustWork(g.CallWith(seen.Session, g.Owner, "put", putEffect, "").Err)
		},
		"false-receipts-crowd-out-resends": func(g cutGroup) {
			receipt, _ := session.Parse(g.CallWith("", g.Owner, "dump", `{}`, "").Session)
			g.MustGet(call.NotFound, g.CallWith("~"+receipt.String(), g.Owner, "no such write", `{}`, g.TimedID(-time.Hour)))
			g.endsWithAll(`{"n":1}`, `{}`)
		},
		"shared-id-precedes-its-cause": func(g cutGroup) {
			g.mustRefuse("", "put", putCause, g.TimedID(0))
			g.mustRefuse("", "put", putEffect, "shared")
			g.atOwner("put", putEffect, "shared", `{}`)
			g.endsWithAll(`{"n":1}`, `{"effect":"x"}`)
		},
		"cut-off-site-takes-used-id": func(g cutGroup) {
			id := g.TimedID(0)
			g.atOwner("put", putCause, id, `{}`)
			g.mustRefuse("", "put", putEffect, id)
			g.endsWithAll(`{"n":1}`, `{"cause":"x"}`)
			g.MustGet(call.Conflict, g.CallWith("", g.C, "put", putEffect, id))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			stage.PlayOnce(t, stage.Causal, func(s *stage.Stage) {
				s.DeployExport("purse kv")
				g := cutGroup{s.AsideAt(s.C), s.Isolate(s.C)}
				s.Pass(7 * time.Second)
				play(g)
			})
		})
	}
}
