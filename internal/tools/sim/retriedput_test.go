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

// putFresh is the first attempt of a put that has its name for an ID.
func (g aside) putFresh(name string, at *machine, change func(*call.Request)) call.Reply {
	req := invoking(g.Group, "put", `{"key":"k","value":"`+name+`"}`, name)
	req.FreshID = true
	change(&req)
	reply := g.callAt(at, req)
	g.mustWork(reply.Err)
	return reply
}

// readBesideAFirstAttempt has Bob and then Ann put at c, whose calls to the owner are held up. Ann repeats at the owner.
func readBesideAFirstAttempt(s *stage) error {
	g := s.asideAt(s.c, s.d)
	r := &onlooker{aside: g, entry: s.c}
	lift := s.hold(s.c, s.owner, wire.Call)
	g.putAs("bob", s.c)
	r.read()
	g.putFresh("ann", s.c, func(*call.Request) {})
	r.read()
	g.putAs("ann", s.owner)
	s.pass(300 * ms)
	lift()
	s.pass(5 * time.Second)
	r.read()
	return r.wentBack()
}

var _ = tell(story{"a repeat overtakes a first attempt whose site has another put pending", causal, func(s *stage) {
	if err := readBesideAFirstAttempt(s); err != nil {
		s.failf("%v", err)
	}
}, []string{"a first attempt overwrites another's pending write"}})

var _ = tell(story{"a client overwrites its own pending puts, by its session and by its order", causal, func(s *stage) {
	g := s.asideAt(s.c)
	s.hold(s.c, s.owner, wire.Call)
	began := s.now
	session := g.putFresh("1", s.c, func(*call.Request) {}).Session
	after := func(id string) call.Order { return call.Order{Nonce: 1, After: []call.Earlier{{ID: id, Nonce: 1}}} }
	g.putFresh("2", s.c, func(r *call.Request) { r.Session = session })
	g.putFresh("3", s.c, func(r *call.Request) { r.Session, r.Order, r.Argument = session, after("2"), []byte(putCause) })
	g.putFresh("4", s.c, func(r *call.Request) { r.Session, r.Order = session, after("3") })
	if took := s.now - began; took > 500*ms {
		s.failf("the puts wait %v for the owner", took)
	}
}, nil})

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
