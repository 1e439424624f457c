package sim

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/node"
	"tagalong/internal/node/state"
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
