package sim

import (
	"fmt"
	"maps"
	"strings"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node"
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
		h.Version, h.Requests.Count = h.Version+200_000, h.Requests.Count+200_000
	})
	g.pass(time.Second)
	g.sleep(2 * time.Minute)
	for range 4 {
		g.pass(10 * time.Second)
		g.mustWork(g.callWith("", g.owner, "add", `{"key":"n","n":0}`, "").Err)
	}
	g.mustGet(call.RequestExpired, g.callWith("", g.owner, "add", `{"key":"n","n":10}`, id))
}
