package sim

import (
	"bytes"
	"fmt"
	"strconv"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/node"
)

// callWith makes a call in a session.
func (g aside) callWith(session string, at *machine, method, argument, id string) call.Reply {
	req := invoking(g.Group, method, argument, id)
	req.Session = session
	return g.callAt(at, req)
}

func refused(what string, reply call.Reply) error {
	if reply.Err != nil {
		return fmt.Errorf("%s gives %w", what, reply.Err)
	}
	return nil
}

// lacksCause reports a state that shows the key "effect" without the key "cause".
func (g aside) lacksCause(at *machine) error {
	if shown := g.callWith("", at, "dump", `{}`, "").Result; bytes.Contains(shown, []byte("effect")) && !bytes.Contains(shown, []byte("cause")) {
		return fmt.Errorf("%s shows %s", at.Name, shown)
	}
	return nil
}

const putCause, putEffect = `{"key":"cause","value":"x"}`, `{"key":"effect","value":"x"}`

func TestANodeFullOfCopiesServesAGroupThatItHasAnsweredWhenCutOff(t *testing.T) {
	t.Parallel()
	shows(t, "full-node-keeps-no-site", func(s *stage) error {
		s.c.crash()
		s.c.MemoryMiB = 64
		s.c.start()
		s.await(progressWithin, s.weakness)
		var answered []call.Group
		const room = 640
		for i := range room + 20 {
			last := named("kv", "filler"+strconv.Itoa(i))
			answered = append(answered, last)
			s.demand("create", func(at *node.Node, done func(*call.Error)) { at.Create(last, call.Causal, done) })
			s.expect(s.c.Name, invoking(last, "count", `{"key":"n"}`, ""), `{"count":0}`)
		}
		if s.pass(time.Second); s.c.status().Copies < room {
			s.failf("the node has only %d copies", s.c.status().Copies)
		}
		s.isolate(s.c)
		defer func() { // a story ends by demanding a site of some node, which needs room
			s.heal()
			s.pass(130 * time.Second)
		}()
		for _, g := range answered[room:] {
			if err := refused("a read", s.callAt(s.c, invoking(g, "count", `{"key":"n"}`, ""))); err != nil {
				return err
			}
		}
		return nil
	})
}

func TestACutOffSiteThatLacksTheModuleOfItsCopysWriterGoesOnServing(t *testing.T) {
	t.Parallel()
	shows(t, "cut-off-site-lacks-new-module", func(s *stage) error {
		g := s.asideAt(s.c)
		s.deployBesideFullDisks(s.c)
		defer func() { s.c.cantLoad = false }() // the checks that end a story need every node well
		g.add(s.owner)
		s.pass(time.Second)
		s.isolate(s.c)
		s.pass(3 * time.Second)
		return refused("a read", g.callWith("", s.c, "count", `{"key":"n"}`, ""))
	})
}

func TestANodeBehindACutLinkGoesOnServingOnceCutOff(t *testing.T) {
	t.Parallel()
	shows(t, "site-behind-cut-link-refuses-when-cut-off", func(s *stage) error {
		g := s.asideAt()
		s.drop(s.owner, s.c)
		s.drop(s.c, s.owner)
		for range 8 {
			s.mustWork(g.callWith("", s.c, "count", `{"key":"n"}`, "").Err)
			s.pass(time.Second)
		}
		s.isolate(s.c)
		s.pass(3 * time.Second)
		return refused("a read", g.callWith("", s.c, "count", `{"key":"n"}`, ""))
	})
}
