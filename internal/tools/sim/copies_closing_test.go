package sim

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/node"
	"tagalong/internal/node/state"
	"tagalong/internal/wire"
)

// aside is a causal group that the checker doesn't judge, so that a story may delete it or turn it back.
type aside struct {
	*stage
	call.Group
}

// asideAt makes one at the stage's owner, with a count of 1 and a site at each of some machines.
func (s *stage) asideAt(sites ...*machine) aside {
	g := aside{s, named("kv", "aside")}
	s.demand("create", func(at *node.Node, done func(*call.Error)) { at.Create(g.Group, call.Causal, done) })
	g.settle()
	g.add(s.owner)
	g.settle(sites...)
	return g
}

// settle voters the group as the stage's own, and opens sites.
func (g aside) settle(sites ...*machine) {
	s := g.stage
	s.await(progressWithin, func() string {
		s.voter(&group{Group: g.Group}, s.owner, s.a, s.b)
		s.pass(300 * ms)
		if info, _ := s.inspect(s.owner, &group{Group: g.Group}); !slices.Equal(info.Replicas, []string{s.owner.Name, s.a.Name, s.b.Name}) {
			return "the group doesn't move"
		}
		return ""
	})
	for _, m := range sites {
		s.await(progressWithin, func() string {
			if reply := s.callAt(m, invoking(g.Group, "count", `{"key":"n"}`, "")); reply.Node != m.Name {
				return "no site opens at " + m.Name
			}
			return ""
		})
	}
	s.pass(time.Second)
}

// add must be saved, and gives the node that ran it.
func (g aside) add(at *machine) (ranAt string) { return g.addBy("add", at) }

// bump is add by a blind method, which a far site may answer.
func (g aside) bump(at *machine) (ranAt string) { return g.addBy("bump", at) }

func (g aside) addBy(method string, at *machine) (ranAt string) {
	reply := g.callAt(at, invoking(g.Group, method, `{"key":"n","n":1}`, ""))
	if reply.Err != nil || reply.Saved != call.SavedYes {
		g.failf("an add at %s gives %v, saved=%d", at.Name, reply.Err, reply.Saved)
	}
	return reply.Node
}

func (g aside) mustCount(want int) {
	g.pass(5 * time.Second)
	g.expect(g.owner.Name, invoking(g.Group, "count", `{"key":"n"}`, ""), fmt.Sprintf(`{"count":%d}`, want))
}

func (g aside) export() *state.Archive {
	var data []byte
	err := g.command(g.owner, func(at *node.Node, done func(*call.Error)) {
		at.Export(g.Group, func(part []byte, err *call.Error) { data = part; done(err) })
	})
	archive, _ := state.ParseArchive(data)
	if archive == nil {
		g.failf("the export fails: %v", err)
	}
	return archive
}

func (g aside) restore(archive *state.Archive) *call.Error {
	return g.command(g.owner, func(at *node.Node, done func(*call.Error)) { at.Import(g.Group, archive.Bytes(), done) })
}

func (g aside) delete() *call.Error {
	return g.command(g.owner, func(at *node.Node, done func(*call.Error)) { at.Delete(g.Group, done) })
}

func (s *stage) mustName(err *call.Error, m *machine) {
	if err == nil || err.MaybeApplied || !strings.Contains(err.Detail, m.Name) {
		s.failf("with %s out, the command gives %+v", m.Name, err)
	}
}

func (s *stage) mustWork(err *call.Error) {
	if err != nil {
		s.failf("the command fails: %v", err)
	}
}

var _ = copiesStories.tell(
	story{"a causal group is deleted while a cut-off site holds a saved write", causal, func(s *stage) {
		g := s.farAt(s.c)
		back := s.isolate(s.c, s.d)
		g.addEarly(s.c)
		s.mustName(g.delete(), s.c)
		back()
		g.mustCount(2)
	}, nil},

	story{"a causal group's sites are called right after its delete", causal, func(s *stage) {
		g := s.farAt(s.c, s.d)
		g.addEarly(s.c)
		s.mustWork(g.delete())
		for _, m := range []*machine{s.c, s.d, s.owner} {
			if reply := s.callAt(m, invoking(g.Group, "bump", `{"key":"n","n":1}`, "")); reply.Err == nil || reply.Err.Code != call.NotFound {
				s.failf("an add at %s gives %s, %v", m.Name, reply.Result, reply.Err)
			}
		}
	}, nil},

	story{"a causal group is imported while a cut-off site holds a saved write", causal, func(s *stage) {
		g := s.farAt(s.c, s.d)
		archive := g.export()
		back := s.isolate(s.c, s.d)
		g.addEarly(s.c)
		if err := g.restore(archive); err != nil && strings.Contains(err.Detail, s.d.Name) {
			s.mustName(err, s.d)
		} else {
			s.mustName(err, s.c)
		}
		back()
		g.mustCount(2)
		g.add(s.d)
		s.mustWork(g.restore(archive))
		g.mustCount(1)
		s.pass(time.Second)
		g.addEarly(s.c) // the site has opened again
	}, nil},

	story{"a causal group is imported while a cut-off site holds a delete that missed an add", causal, func(s *stage) {
		g := s.asideAt(s.c)
		back := s.isolate(s.c)
		s.pass(2 * time.Second)
		if took := s.callAt(s.c, invoking(g.Group, "take", `{"key":"n"}`, "")); took.Saved != call.SavedLocal || string(took.Result) != `{"count":1}` {
			s.failf("the take gives %s, %v", took.Result, took.Err)
		}
		g.add(s.owner)
		g.add(s.owner)
		refusal := g.restore(g.export())
		back()
		g.mustCount(2) // the delete takes only the add that it saw
		s.mustName(refusal, s.c)
		s.mustWork(g.restore(g.export()))
		g.mustCount(2)
	}, []string{"group is replaced beside open streams"}},

	story{"a causal group is exported while a site is out, and its buddy has a saved write", causal, func(s *stage) {
		g := s.farAt(s.c)
		s.drop(s.c, anyone, wire.Call)
		g.addEarly(s.c)
		s.isolate(s.c)
		archive := g.export()
		if s.heal(); archive.Lack() != nil {
			s.failf("%v", archive.Lack())
		}
		s.pass(3 * time.Second)
		s.mustWork(g.restore(archive))
		g.mustCount(2)
	}, nil},

	story{"a causal group is exported while both disks of a saved write are out", causal, func(s *stage) {
		g := s.farAt(s.c)
		s.isolate(s.c, s.d)
		g.addEarly(s.c)
		if unheard := g.export().Unheard; unheard != s.c.Name {
			s.failf("the archive says that it may lack the writes of %q", unheard)
		}
	}, []string{"export overlooks the sites' writes"}},

	story{"a site and its buddy are drained and removed while they are called", causal, func(s *stage) {
		g, adds := s.farAt(s.c), 1
		s.setStanding(member.Draining, s.c, s.d)
		s.await(progressWithin, func() string {
			g.bump(s.c)
			adds++
			for _, m := range []*machine{s.c, s.d} {
				if status := m.status(); !status.Draining || status.Streams > 0 {
					return fmt.Sprintf("%s has status %+v", m.Name, status)
				}
			}
			return ""
		})
		if adds++; g.bump(s.c) == s.c.Name {
			s.failf("a drained node runs a write")
		}
		back := s.isolate(s.c, s.d)
		g.mustCount(adds)
		back()
		s.setStanding(member.Active, s.c, s.d)
	}, []string{"draining node takes causal writes"}},
)
