package sim

import (
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/session"
)

// cutGroup is a group of "purse kv" whose site at c has lost the owner. No write to it is blind and of a declared key.
type cutGroup struct {
	aside
	back func()
}

// mustRefuse demands that the site takes no such write, and says that it hasn't.
func (g cutGroup) mustRefuse(token, method, argument, id string) {
	g.mustRefuseCall(call.Request{Group: g.Group, Method: method, Argument: []byte(argument), ID: id, Session: token})
}

func (g cutGroup) mustRefuseCall(req call.Request) {
	if reply := g.callAt(g.c, req); reply.Err == nil || reply.Err.Code != call.NoQuorum || reply.Err.MaybeApplied {
		g.failf("%s at the cut-off site gives %s, %+v", req.Method, reply.Result, reply.Err)
	}
}

func (g cutGroup) atOwner(method, argument, id, want string) {
	g.expect(g.owner.Name, invoking(g.Group, method, argument, id), want)
}

func (g cutGroup) endsWithAll(counts, values string) {
	g.back()
	g.pass(10 * time.Second)
	g.mustHave(counts, values)
	g.expect(g.c.Name, invoking(g.Group, "dump", `{}`, ""), `{"counts":`+counts+`,"values":`+values+`}`)
	g.awaitKept(0, "")
}

// Each case lost data or gave a wrong answer while a cut-off site took any write. TestNothingWaitsForSitesOfWhichOneIsAlwaysOut has one more.
func TestACutOffSiteTakesNoWriteThatCouldGoWrong(t *testing.T) {
	t.Parallel()
	const addFive, spendOne = `{"key":"n","n":5}`, `{"key":"n","n":1}`
	prolong := func(cutLasts time.Duration) func(cutGroup) {
		return func(g cutGroup) {
			g.atOwner("open", `{"n":7,"lat":86400000}`, "", `{}`)
			g.mustRefuse("", "renew", `{"lat":60000}`, g.timedID(0))
			g.mustRefuse("", "open", `{"n":1,"lat":1000}`, g.timedID(0))
			g.sleep(cutLasts)
			g.endsWithAll(`{"n":1}`, `{}`)
			g.atOwner("hit", `{"n":0}`, "", `{"count":7}`)
		}
	}
	freeze := func(g cutGroup) {
		g.freezeTogether([]*machine{g.c})
		g.mustRefuse("", "open", `{"n":1,"lat":20000}`, g.timedID(0))
		g.c.skew = 0
		g.endsWithAll(`{"n":1}`, `{}`)
	}
	for name, play := range map[string]func(cutGroup){
		"two-sites-take-one-count": func(g cutGroup) {
			g.mustRefuse("", "take", countN, g.timedID(0))
			g.atOwner("take", countN, "", `{"count":1}`)
			g.endsWithAll(`{}`, `{}`)
		},
		"skipped-delete-gives-adds-back": func(g cutGroup) {
			id := g.timedID(0)
			g.mustRefuse("", "bump", addFive, g.timedID(0))
			g.mustRefuse("", "take", countN, id)
			g.atOwner("take", countN, id, `{"count":1}`)
			g.endsWithAll(`{}`, `{}`)
		},
		"long-cut-outlasts-renewed-counter": prolong(time.Hour),
		"late-addfor-loses-saved-adds":      prolong(0),
		"local-write-is-refused-later": func(g cutGroup) {
			g.mustRefuse("", "spend", spendOne, g.timedID(0))
			g.atOwner("spend", spendOne, "", `{"count":0}`)
			g.endsWithAll(`{"n":0}`, `{}`)
		},
		"rerun-lags-before-upgrade-finish": freeze,
		"cut-off-site-falls-behind":        freeze,
		"late-write-runs-withdrawn-hook": func(g cutGroup) {
			g.deployExport("purse kv")
			g.mustRefuse("", "add", addFive, g.timedID(0))
			g.endsWithAll(`{"n":1}`, `{}`)
		},
		"reader-goes-back-beside-a-retried-put": func(g cutGroup) {
			r := &onlooker{aside: g.aside, entry: g.c}
			g.putAs("ann", g.owner)
			for _, name := range []string{"bob", "ann"} {
				g.mustRefuse("", "put", putting("k", name), idOf(name))
				r.read()
			}
			g.endsWithAll(`{"n":1}`, `{"k":"ann"}`)
			if r.read(); r.wentBack() != nil {
				g.failf("%v", r.wentBack())
			}
		},
		"ended-clients-local-write-lands-last": func(g cutGroup) {
			first := invoking(g.Group, "put", putting("k", "first"), g.timedID(0))
			first.Order.Nonce = 1
			g.mustRefuseCall(first)
			g.atOwner("put", putting("k", "next"), g.timedID(0), `{}`)
			g.endsWithAll(`{"n":1}`, `{"k":"next"}`)
		},
		"late-write-passes-local-write-at-its-site": func(g cutGroup) {
			late, next := invoking(g.Group, "add", addFive, g.timedID(0)), invoking(g.Group, "take", countN, g.timedID(0))
			late.Order, next.Order = call.Order{Nonce: 1}, call.Order{Nonce: 1, Stops: []string{late.ID}}
			g.mustRefuseCall(next)
			g.mustRefuseCall(late)
			g.endsWithAll(`{"n":1}`, `{}`)
		},
		"resent-write-outlives-its-cause": func(g cutGroup) {
			g.mustRefuse("", "put", putCause, g.timedID(0))
			seen := g.callWith("", g.c, "dump", `{}`, "")
			g.mustLack(seen.Session, g.c, "cause")
			g.destroy(g.c)
			g.c.start()
			g.endsWithAll(`{"n":1}`, `{}`)
			g.mustWork(g.callWith(seen.Session, g.owner, "put", putEffect, "").Err)
		},
		"false-receipts-crowd-out-resends": func(g cutGroup) {
			receipt, _ := session.Parse(g.callWith("", g.owner, "dump", `{}`, "").Session)
			g.mustGet(call.NotFound, g.callWith("~"+receipt.String(), g.owner, "no such write", `{}`, g.timedID(-time.Hour)))
			g.endsWithAll(`{"n":1}`, `{}`)
		},
		"shared-id-precedes-its-cause": func(g cutGroup) {
			g.mustRefuse("", "put", putCause, g.timedID(0))
			g.mustRefuse("", "put", putEffect, "shared")
			g.atOwner("put", putEffect, "shared", `{}`)
			g.endsWithAll(`{"n":1}`, `{"effect":"x"}`)
		},
		"cut-off-site-takes-used-id": func(g cutGroup) {
			id := g.timedID(0)
			g.atOwner("put", putCause, id, `{}`)
			g.mustRefuse("", "put", putEffect, id)
			g.endsWithAll(`{"n":1}`, `{"cause":"x"}`)
			g.mustGet(call.Conflict, g.callWith("", g.c, "put", putEffect, id))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			playOnce(t, causal, func(s *stage) {
				s.deployExport("purse kv")
				g := cutGroup{s.asideAt(s.c), s.isolate(s.c)}
				s.pass(7 * time.Second)
				play(g)
			})
		})
	}
}
