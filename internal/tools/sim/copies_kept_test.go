package sim

import (
	"bytes"
	"fmt"
	"maps"
	"strings"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node"
	"tagalong/internal/node/keyspace"
	"tagalong/internal/node/state"
	"tagalong/internal/service"
)

// "purse kv" also moves a whole count to another key, and spends from a count that is large enough. The stingy one's bump gives nothing.
func init() {
	purse := functions["kv"]
	purse.methods = maps.Clone(purse.methods)
	purse.methods["move"] = method{true, func(c *invocation) object {
		n := c.count("c/" + c.arg.Key)
		c.emit(function.Effect{Op: function.Delete, Key: "c/" + c.arg.Key})
		c.add("c/"+c.arg.Item, n)
		return object{"count": n}
	}}
	purse.methods["spend"] = method{true, func(c *invocation) object {
		if c.count("c/"+c.arg.Key) < c.arg.N {
			return nil
		}
		return object{"count": c.add("c/"+c.arg.Key, -c.arg.N)}
	}}
	functions["purse kv"] = purse

	purse.methods = maps.Clone(purse.methods)
	purse.methods["bump"] = method{true, func(*invocation) object { return object{} }}
	functions["stingy purse kv"] = purse
}

// cutOffPurse gives a group whose site at c has lost the owner.
func (s *stage) cutOffPurse() (g aside, back func()) {
	s.deployExport("purse kv")
	g = s.asideAt(s.c)
	back = s.isolate(s.c)
	s.pass(3 * time.Second)
	return g, back
}

func (g aside) writeLocally(method, argument, id string) call.Reply {
	reply := g.callWith("", g.c, method, argument, id)
	if reply.Saved != call.SavedLocal {
		g.failf("%s at the cut-off site gives %v, saved=%d", method, reply.Err, reply.Saved)
	}
	return reply
}

func (g aside) mustHaveCounts(counts string) {
	g.pass(5 * time.Second)
	g.expect(g.owner.Name, invoking(g.Group, "dump", `{}`, ""), `{"counts":`+counts+`,"values":{}}`)
}

func (g aside) mustReview(review service.Review) (reviewed service.Reviewed) {
	g.mustWork(g.command(g.b, func(n *node.Node, done func(*call.Error)) {
		n.Review(g.Group, review, func(r service.Reviewed, err *call.Error) {
			reviewed = r
			done(err)
		})
	}))
	return reviewed
}

// awaitKept waits until the group lists so many writes, each for a cause with the given words, and gives their IDs.
func (g aside) awaitKept(want int, words string) (ids []string) {
	g.await(progressWithin, func() string {
		listed := g.mustReview(service.Review{}).Failed
		ids = nil
		for _, f := range listed {
			if f.Kind == "write" && f.Site == g.c.Name && strings.Contains(f.Cause, words) {
				ids = append(ids, f.ID)
			}
		}
		if len(ids) != want || len(listed) != want {
			return fmt.Sprintf("want %d writes kept for %q, and the group lists %s", want, words, encode(listed))
		}
		return ""
	})
	return ids
}

func (g aside) retry(ids ...string) {
	if n := g.mustReview(service.Review{Action: service.RetryFailed, IDs: ids}).Count; n != len(ids) {
		g.failf("%d of %q were retried", n, ids)
	}
}

const nToBank = `{"key":"n","item":"bank"}`

// skipAMove has the cut-off site move a count of 1 to the bank, under an ID whose run at the owner finds nothing to move.
func (s *stage) skipAMove() (g aside, back func()) {
	g, back = s.cutOffPurse()
	g.writeLocally("move", nToBank, "twice")
	s.expect(s.owner.Name, invoking(g.Group, "move", `{"key":"n","item":"safe"}`, ""), `{"count":1}`)
	s.expect(s.owner.Name, invoking(g.Group, "move", nToBank, "twice"), `{"count":0}`)
	s.pass(time.Second)
	return g, back
}

// refuseASpend leaves the group with a kept write, which spends 1 from its empty bank.
func (s *stage) refuseASpend() (g aside, id string) {
	g, back := s.skipAMove()
	g.writeLocally("spend", `{"key":"bank","n":1}`, "spend")
	g.writeLocally("add", `{"key":"later","n":7}`, "")
	back()
	id = g.awaitKept(1, "now refused")[0]
	g.mustHaveCounts(`{"bank":0,"later":7,"safe":1}`)
	return g, id
}

func (g aside) fillBank() { g.mustWork(g.callWith("", g.owner, "add", `{"key":"bank","n":5}`, "").Err) }

// replaceBox has a second box take the cut-off site's name, and gives what brings the first one back.
func (g aside) replaceBox(back func()) (bringBack func()) {
	g.c.crash()
	g.pass(100 * ms) // for its last frames to vanish
	first := g.c.disk
	back()
	g.loseInTurn(g.c)
	g.pass(15 * time.Second)
	g.mustWork(g.callWith("", g.d, "count", `{"key":"n"}`, "").Err)
	return func() {
		g.putBack(g.c, first)
		g.await(repairWithin, g.weakness)
	}
}

// outlastPin has the group forget a request that its cut-off site has not seen.
func (g aside) outlastPin(id string) {
	g.mustWork(g.callWith("", g.owner, "add", `{"key":"n","n":10}`, id).Err)
	g.owner.amend(g.Group, func(h *state.Header) {
		h.Version, h.Requests.Count = h.Version+state.MaxPinned, h.Requests.Count+state.MaxPinned
	})
	g.pass(time.Second)
	g.sleep(2 * time.Minute)
	for range 4 {
		g.pass(10 * time.Second)
		g.mustWork(g.callWith("", g.owner, "add", `{"key":"n","n":0}`, "").Err)
	}
	g.mustGet(call.RequestExpired, g.callWith("", g.owner, "add", `{"key":"n","n":10}`, id))
}

var _ = copiesStories.tell(
	story{"writes spend what only a skipped run gave them", causal, func(s *stage) {
		g, back := s.skipAMove()
		s.slowCalls, s.slowTime = pick(s.rand, 0, 0.3), 5*ms
		from := "bank"
		for i := range 100 { // more than one commit runs again
			to := fmt.Sprint("purse", i%2)
			g.writeLocally("move", `{"key":"`+from+`","item":"`+to+`"}`, "")
			from = to
		}
		back()
		g.mustHaveCounts(`{"purse1":0,"safe":1}`)
	}, []string{"write builds on a skipped run"}},

	story{"a write spends what a blind run gave it, which was repeated under other code", causal, func(s *stage) {
		g, back := s.cutOffPurse()
		g.writeLocally("bump", `{"key":"bank","n":5}`, "twice")
		g.writeLocally("move", `{"key":"bank","item":"purse"}`, "")
		s.deployExport("stingy purse kv")
		s.mustWork(g.callWith("", s.owner, "bump", `{"key":"bank","n":5}`, "twice").Err)
		back()
		g.mustHaveCounts(`{"n":1,"purse":0}`)
	}, []string{"blind runs are alike across a deploy"}},

	story{"a take runs again beside an add that its site never saw", causal, func(s *stage) {
		g, back := s.cutOffPurse()
		g.writeLocally("add", `{"key":"other","n":1}`, "twice")
		g.writeLocally("take", `{"key":"n"}`, "take")
		s.mustWork(g.callWith("", s.owner, "add", `{"key":"other","n":1}`, "twice").Err)
		s.mustWork(g.callWith("", s.owner, "add", `{"key":"n","n":20}`, "").Err)
		s.pass(time.Second)
		back()
		g.mustHaveCounts(`{"n":20,"other":1}`)
		s.expect(s.owner.Name, invoking(g.Group, "take", `{"key":"n"}`, "take"), `{"count":1}`)
	}, []string{"second run takes adds that the first never saw"}},

	story{"a write that is refused when it runs again waits for an operator", causal, func(s *stage) {
		g, id := s.refuseASpend()
		g.retry(id)
		g.awaitKept(1, "refused")
		g.fillBank()
		// It stays through a deploy, a retry of all else, and a move.
		s.deployExport("purse kv")
		g.mustReview(service.Review{Action: service.RetryFailed})
		s.voter(&group{Group: g.Group}, s.d, s.a, s.b)
		g.mustHaveCounts(`{"bank":5,"later":7,"safe":1}`)
		g.retry(g.awaitKept(1, "refused")...)
		g.awaitKept(0, "")
		s.expect(s.owner.Name, invoking(g.Group, "spend", `{"key":"bank","n":1}`, "spend"), `{"count":4}`)
		g.mustHaveCounts(`{"bank":4,"later":7,"safe":1}`)
	}, []string{"write that can't be merged is dropped"}},

	story{"a client sends a kept write again", causal, func(s *stage) {
		g, back := s.cutOffPurse()
		g.writeLocally("add", `{"key":"n","n":10}`, "add")
		g.replaceBox(back)()
		g.awaitKept(1, "retired")
		s.expect(s.owner.Name, invoking(g.Group, "add", `{"key":"n","n":10}`, "add"), `{"count":11}`)
		g.awaitKept(0, "")
	}, []string{"kept write outlives its request's commit"}},

	story{"a kept write is exported, discarded and imported", causal, func(s *stage) {
		g, id := s.refuseASpend()
		archive := g.export()
		g.mustReview(service.Review{Action: service.DiscardFailed, IDs: []string{id}})
		g.awaitKept(0, "")
		for _, archive.Exact = range []bool{true, false, true} {
			s.mustWork(g.restore(archive))
			g.awaitKept(1, "now refused")
		}
		g.fillBank()
		g.retry(id)
		g.mustHaveCounts(`{"bank":4,"later":7,"safe":1}`)
	}, nil},

	story{"an import undoes a kept write's retry", causal, func(s *stage) {
		g, id := s.refuseASpend()
		g.fillBank()
		archive := g.export()
		g.retry(id)
		archive.Exact = false
		s.mustWork(g.restore(archive))
		g.awaitKept(1, "now refused")
		g.retry(id)
		g.mustHaveCounts(`{"bank":4,"later":7,"safe":1}`)
	}, []string{"a retry believes an undone record"}},

	story{"a box returns after a second has taken its name", causal, func(s *stage) {
		g, back := s.cutOffPurse()
		g.writeLocally("add", `{"key":"n","n":10}`, "sent again")
		g.writeLocally("add", `{"key":"bank","n":3}`, "")
		last := g.writeLocally("spend", `{"key":"bank","n":2}`, "")
		bringBack := g.replaceBox(back)
		s.mustGet(call.SessionLost, g.callWith(last.Session, s.owner, "count", `{"key":"n"}`, ""))
		s.mustWork(g.callWith("", s.owner, "add", `{"key":"n","n":10}`, "sent again").Err)
		bringBack()
		ids := g.awaitKept(2, "retired")
		g.mustHaveCounts(`{"n":11}`)
		g.retry(ids[1], ids[0]) // they run in their own order
		g.awaitKept(0, "")
		g.mustHaveCounts(`{"bank":1,"n":11}`)
	}, []string{"a retired disk takes its writes with it"}},

	story{"a box hears that its disk was retired, and is killed before it has set that aside", causal, func(s *stage) {
		g, back := s.cutOffPurse()
		g.writeLocally("add", `{"key":"n","n":10}`, "")
		s.c.crash()
		retired := s.c.disk
		g.replaceBox(back)
		for range 2 {
			s.c.replaceDisk(retired)
			s.c.start()
			for until := s.now + progressWithin; s.c.disk == retired; s.pass(100 * time.Microsecond) {
				if s.now > until {
					s.failf("the node goes on with its retired disk")
				}
			}
			retired = &disk{reader: reader{keys: retired.keys.Copy()}} // with all that it had heard
		}
		s.await(repairWithin, s.weakness)
		g.awaitKept(1, "retired")
	}, []string{"only news shows that a disk is retired"}},

	story{"a box returns with writes whose calls an earlier release didn't store", causal, func(s *stage) {
		g, back := s.cutOffPurse()
		g.writeLocally("add", `{"key":"n","n":10}`, "")
		s.c.crash()
		for key, value := range s.c.disk.keys.Copy().Scan {
			if key[0] == byte(keyspace.Effect) {
				s.c.disk.keys.Set(key, value[:bytes.LastIndex(value, []byte("\x03add"))])
			}
		}
		g.replaceBox(back)()
		ids := g.awaitKept(1, "retired")
		if changes := g.mustReview(service.Review{}).Failed[0].Changes; changes != `add "c/n" 10` {
			s.failf("the write is listed as %q", changes)
		}
		g.retry(ids...)
		g.mustHaveCounts(`{"n":11}`)
	}, nil},

	story{"a box returns after it was removed as dead", causal, func(s *stage) {
		g, back := s.cutOffPurse()
		last := g.writeLocally("add", `{"key":"n","n":10}`, "")
		s.removeInOrder(s.c)
		s.pass(5 * time.Second)
		s.mustGet(call.SessionLost, g.callWith(last.Session, s.owner, "count", `{"key":"n"}`, ""))
		back()
		g.retry(g.awaitKept(1, "retired")...)
		g.mustHaveCounts(`{"n":11}`)
	}, nil},

	story{"a retired disk returns twice", causal, func(s *stage) {
		g, back := s.cutOffPurse()
		g.writeLocally("add", `{"key":"n","n":10}`, "")
		bringBack := g.replaceBox(back)
		s.mustWork(g.callWith("", s.owner, "add", `{"key":"n","n":1}`, "").Err)
		bringBack()
		g.mustReview(service.Review{Action: service.DiscardFailed, IDs: g.awaitKept(1, "retired")})
		bringBack()
		s.pass(10 * time.Second)
		g.awaitKept(0, "")
	}, []string{"each holder's copy of a write is kept"}},

	story{"a site stays out until its group has forgotten a request that it ran too", causal, func(s *stage) {
		g, back := s.cutOffPurse()
		id := s.timedID(0)
		g.writeLocally("add", `{"key":"first","n":1}`, "never forgotten")
		g.writeLocally("add", `{"key":"n","n":10}`, id)
		g.outlastPin(id)
		last := g.writeLocally("add", `{"key":"last","n":1}`, "")
		back()
		ids := g.awaitKept(2, "out for so long")
		g.mustHaveCounts(`{"first":1,"n":11}`)
		s.mustGet(call.SessionLost, g.callWith(last.Session, s.c, "count", `{"key":"n"}`, ""))
		g.mustReview(service.Review{Action: service.DiscardFailed, IDs: ids[:1]})
		g.retry(ids[1])
		g.add(s.c)
		g.mustHaveCounts(`{"first":1,"last":1,"n":12}`)
	}, []string{"absent site pins every record", "write from behind the horizon is merged"}},
)
