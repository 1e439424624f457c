package sim

import (
	"bytes"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/wire"
)

// openFar makes some sites of a group far.
func (s *stage) openFar(g call.Group, sites ...*machine) {
	s.unmarked = false
	s.slowRadio()
	s.pass(5 * time.Second)
	for _, m := range sites {
		s.mustWork(s.callAt(m, invoking(g, "jot", `{"key":"jotted"}`, "")).Err)
	}
	s.pass(time.Second)
}

// farAt is asideAt with far sites.
func (s *stage) farAt(sites ...*machine) aside {
	g := s.asideAt(sites...)
	s.openFar(g.Group, sites...)
	return g
}

// delayPushes keeps a site's calls from the owner for less time than it takes to lose that.
func (s *stage) delayPushes(m *machine) { s.after(600*ms, s.hold(m, anyone, wire.Call)) }

var _ = copiesStories.tell(
	story{"another call comes under a used ID to a far site", causal, func(s *stage) {
		g := s.farAt(s.c)
		s.mustWork(g.callWith("", s.owner, "put", putCause, idOf("used")).Err)
		s.mustGet(call.Conflict, g.callWith("", s.c, "put", putEffect, idOf("used")))
	}, nil},

	story{"a write that reads comes to a far site whose copy is behind", causal, func(s *stage) {
		g := s.farAt(s.c)
		g.add(s.owner)
		if reply := g.callWith("", s.c, "add", `{"key":"n","n":1}`, ""); !bytes.Contains(reply.Result, []byte(`"count":3`)) {
			s.failf("the third add gives %s, %v", reply.Result, reply.Err)
		}
	}, nil},
)
