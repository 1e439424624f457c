package sim

import (
	"time"

	"tagalong/internal/call"
)

// cutOffSite gives a group with a count of 2, whose site at c has had time to find that it is cut off.
func (s *stage) cutOffSite(company ...*machine) (g aside, back func()) {
	s.keepsMemory = true
	g = s.asideAt(s.c)
	g.add(s.c)
	s.pass(time.Second)
	back = s.isolate(append(company, s.c)...)
	s.pass(8 * time.Second)
	return g, back
}

func (g aside) addAlone(session string) (next string) {
	reply := g.callWith(session, g.c, "add", `{"key":"n","n":1}`, "")
	if reply.Saved != call.SavedLocal {
		g.failf("an add at the cut-off site gives %v, saved=%d", reply.Err, reply.Saved)
	}
	return reply.Session
}

// killUnsynced crashes c, whose disk has synced nothing of what happens meanwhile, and starts it again cut off.
func (s *stage) killUnsynced(meanwhile func()) (back func()) {
	free := s.c.stallDisk()
	meanwhile()
	s.c.crashKeeping(0)
	free()
	s.pass(500 * ms)
	back = s.isolate(s.c)
	s.c.start()
	s.pass(3 * time.Second)
	return back
}

var _ = tell(
	story{"a cut-off site is killed, stopped and killed, and takes writes in between", causal, func(s *stage) {
		g, back := s.cutOffSite()
		session := ""
		for _, end := range []func(){s.c.crash, func() { s.stopCleanly(s.c) }, s.c.crash} {
			end()
			s.c.start()
			s.pass(3 * time.Second)
			session = g.addAlone(session)
		}
		back()
		g.mustCount(5)
		s.mustWork(g.callWith(session, s.d, "dump", `{}`, "").Err)
		s.mustWork(g.delete())
	}, nil},

	story{"a cut-off site starts from an old copy, and is called", causal, func(s *stage) {
		g, back := s.cutOffSite()
		copied := s.c.disk.afterCrash(0)
		lost := g.addAlone("")
		s.c.replaceDisk(copied)
		s.c.start()
		s.pass(3 * time.Second)
		g.callWith("", s.c, "put", putEffect, "")
		if reply := g.callWith(lost, s.c, "dump", `{}`, ""); reply.Err == nil {
			s.failf("the session of a lost write is shown %s", reply.Result)
		}
		back()
		s.pass(5 * time.Second)
		s.c.start()
		s.await(repairWithin, s.weakness)
	}, []string{"site resumes from any disk"}},

	story{"a site that is cut off with its buddy is killed before a write's sync", causal, func(s *stage) {
		g, back := s.cutOffSite(s.d)
		rejoin := s.killUnsynced(func() { g.callWith("", s.c, "put", putEffect, "") })
		g.addAlone("")
		back()
		s.pass(5 * time.Second)
		rejoin()
		g.mustCount(3)
	}, []string{"resumable site sends a write before its sync"}},

	story{"a cut-off site comes back, and is killed as it ends its stream", causal, func(s *stage) {
		g, back := s.cutOffSite()
		s.deployExport("mended kv")
		rejoin := s.killUnsynced(func() {
			back()
			for range 10 {
				g.callWith("", s.owner, "dump", `{}`, "")
				s.pass(500 * ms)
			}
		})
		g.addAlone("")
		rejoin()
		g.mustCount(3)
	}, []string{"resumable site ends its stream"}},
)
