package sim

import (
	"encoding/json"
	"fmt"
	"slices"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/knownbug"
	"tagalong/internal/wire"
)

// onlooker follows one key at one entry, with its session.
type onlooker struct {
	aside
	entry   *machine
	session string
	saw     []string
}

func (r *onlooker) read() {
	req := invoking(r.Group, "get", `{"key":"k"}`, "")
	req.Session = r.session
	var got struct{ Value string }
	reply := r.callAt(r.entry, req)
	if reply.Err != nil || json.Unmarshal(reply.Result, &got) != nil {
		r.failf("a read gives %s, %v", reply.Result, reply.Err)
	}
	r.session, r.saw = reply.Session, slices.Compact(append(r.saw, got.Value))
}

func (r *onlooker) wentBack() error {
	if len(slices.Compact(slices.Sorted(slices.Values(r.saw)))) < len(r.saw) {
		return fmt.Errorf("a reader at %s saw %q", r.entry.Name, r.saw)
	}
	return nil
}

// putAs puts a name under an ID of that name.
func (g aside) putAs(name string, at *machine) call.Reply {
	reply := g.callAt(at, invoking(g.Group, "put", `{"key":"k","value":"`+name+`"}`, name))
	if reply.Err != nil {
		g.failf("the put of %s at %s gives %v", name, at.Name, reply.Err)
	}
	return reply
}

// readBesideARepeat has Ann's put run at c. At d, which hears nothing of that for a while, Bob puts and Ann repeats.
func readBesideARepeat(s *stage, deafen func() (lift func())) error {
	g := s.asideAt(s.c, s.d)
	r := &onlooker{aside: g, entry: s.d}
	lift := deafen()
	g.putAs("ann", s.c)
	s.pass(400 * ms)
	g.putAs("bob", s.d)
	r.read()
	g.putAs("ann", s.d)
	r.read()
	lift()
	s.pass(5 * time.Second)
	r.read()
	return r.wentBack()
}

var _ = tell(story{"a put is repeated at a site that has another pending", causal, func(s *stage) {
	late := func() func() {
		lift := s.hold(anyone, s.d, wire.Update)
		s.after(600*ms, lift)
		return lift
	}
	if err := readBesideARepeat(s, late); err != nil {
		s.failf("%v", err)
	}
}, []string{"a repeat overwrites a pending write"}})

// shows plays a story whose check is expected to fail.
func shows(t *testing.T, name string, play func(*stage) error) { showsAt(t, causal, name, play) }

func showsAt(t *testing.T, kind groupKind, name string, play func(*stage) error) {
	knownbug.Shows(t, name, func() (broken error) {
		if failure := (story{kind: kind, play: func(s *stage) { broken = play(s) }}).take(1); failure != "" {
			t.Fatal(failure)
		}
		return broken
	})
}

func TestNoReaderGoesBackBesideAPutThatIsRepeatedAtACutOffSite(t *testing.T) {
	shows(t, "reader-goes-back-beside-a-retried-put", func(s *stage) error {
		return readBesideARepeat(s, func() func() { return s.isolate(s.d) })
	})
}

func TestNoReaderGoesBackWhenARepeatOvertakesItsFirstAttempt(t *testing.T) {
	shows(t, "reader-goes-back-beside-a-retried-put", func(s *stage) error {
		g := s.asideAt(s.c, s.d)
		r := &onlooker{aside: g, entry: s.c}
		lift := s.hold(s.c, s.owner, wire.Call)
		g.putAs("bob", s.c)
		r.read()
		first := invoking(g.Group, "put", `{"key":"k","value":"ann"}`, "ann")
		first.FreshID = true
		s.mustWork(s.callAt(s.c, first).Err)
		r.read()
		g.putAs("ann", s.owner)
		s.pass(300 * ms)
		lift()
		s.pass(5 * time.Second)
		r.read()
		return r.wentBack()
	})
}
