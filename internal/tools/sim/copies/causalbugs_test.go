package copies

import (
	"bytes"
	"fmt"
	"strconv"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/node"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

// lacksCause reports a state that shows the key "effect" without the key "cause".
func lacksCause(g stage.Aside, at *sim.Machine) error {
	if shown := g.CallWith("", at, "dump", `{}`, "").Result; bytes.Contains(shown, []byte("effect")) && !bytes.Contains(shown, []byte("cause")) {
		return fmt.Errorf("%s shows %s", at.Name, shown)
	}
	return nil
}

func TestANodeFullOfCopiesServesAGroupThatItHasAnsweredWhenCutOff(t *testing.T) {
	t.Parallel()
	stage.Shows(t, "full-node-keeps-no-site", func(s *stage.Stage) error {
		s.C.Crash()
		s.C.MemoryMiB = 64
		s.C.Start()
		s.Await(sim.ProgressWithin, s.Weakness)
		var answered []call.Group
		const room = 640
		for i := range room + 20 {
			last := stage.Named("kv", "filler"+strconv.Itoa(i))
			answered = append(answered, last)
			s.Demand("create", func(at *node.Node, done func(*call.Error)) { at.Create(last, call.Causal, done) })
			s.Expect(s.C.Name, stage.Invoking(last, "count", `{"key":"n"}`, ""), `{"count":0}`)
		}
		if s.Pass(time.Second); stage.Status(s.C).Copies < room {
			s.Failf("the node has only %d copies", stage.Status(s.C).Copies)
		}
		s.Isolate(s.C)
		defer func() { // a story ends by demanding a site of some node, which needs room
			s.Heal()
			s.Pass(130 * time.Second)
		}()
		for _, g := range answered[room:] {
			if err := stage.Refused("a read", s.CallAt(s.C, stage.Invoking(g, "count", `{"key":"n"}`, ""))); err != nil {
				return err
			}
		}
		return nil
	})
}

func TestACutOffSiteThatLacksTheModuleOfItsCopysWriterGoesOnServing(t *testing.T) {
	t.Parallel()
	stage.Shows(t, "cut-off-site-lacks-new-module", func(s *stage.Stage) error {
		g := s.AsideAt(s.C)
		s.DeployBesideFullDisks(s.C)
		defer func() { s.C.CantLoad = false }() // the checks that end a story need every node well
		g.Add(s.Owner)
		s.Pass(time.Second)
		s.Isolate(s.C)
		s.Pass(3 * time.Second)
		return stage.Refused("a read", g.CallWith("", s.C, "count", `{"key":"n"}`, ""))
	})
}

func TestANodeBehindACutLinkGoesOnServingOnceCutOff(t *testing.T) {
	t.Parallel()
	stage.Shows(t, "site-behind-cut-link-refuses-when-cut-off", func(s *stage.Stage) error {
		g := s.AsideAt()
		s.Drop(s.Owner, s.C)
		s.Drop(s.C, s.Owner)
		for range 8 {
			s.MustWork(g.CallWith("", s.C, "count", `{"key":"n"}`, "").Err)
			s.Pass(time.Second)
		}
		s.Isolate(s.C)
		s.Pass(3 * time.Second)
		return stage.Refused("a read", g.CallWith("", s.C, "count", `{"key":"n"}`, ""))
	})
}
