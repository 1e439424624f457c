package sim

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/google/uuid"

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
	r.hear(r.callAt(r.entry, req))
}

func (r *onlooker) hear(reply call.Reply) {
	var got struct{ Value string }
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

// idOf gives a name a UUIDv7 from the world's first moment, since no other kind of ID is answered early.
func idOf(name string) string {
	id := uuid.NewSHA1(uuid.Nil, []byte(name))
	binary.BigEndian.PutUint64(id[:], uint64(epoch.UnixMilli())<<16|0x7000)
	return id.String()
}

// putAs puts a name under the ID of that name.
func (g aside) putAs(name string, at *machine) call.Reply {
	reply := g.callAt(at, invoking(g.Group, "put", `{"key":"k","value":"`+name+`"}`, idOf(name)))
	if reply.Err != nil {
		g.failf("the put of %s at %s gives %v", name, at.Name, reply.Err)
	}
	return reply
}

// readBesideARepeat has Ann's put run at c. At d, which hears nothing of that for a while, Bob puts and Ann repeats.
func readBesideARepeat(s *stage, deafen func() (lift func())) error {
	g := s.farAt(s.c, s.d)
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

var _ = copiesStories.tell(story{"a put is repeated at a site that has another pending", causal, func(s *stage) {
	late := func() func() {
		lift := s.hold(anyone, s.d, wire.Update)
		s.after(600*ms, lift)
		return lift
	}
	if err := readBesideARepeat(s, late); err != nil {
		s.failf("%v", err)
	}
}, nil})

// repeatOverItsOwnRead has Ann repeat her put at d, where she has read Bob's pending one, and then look.
func repeatOverItsOwnRead(look func(*onlooker)) func(*stage) {
	return func(s *stage) {
		g := s.farAt(s.c, s.d)
		ann := &onlooker{aside: g, entry: s.d}
		s.after(600*ms, s.hold(anyone, s.d, wire.Update))
		g.putAs("ann", s.c)
		s.pass(400 * ms)
		g.putAs("bob", s.d)
		ann.read()
		repeat := invoking(g.Group, "put", annsPut, idOf("ann"))
		repeat.Session = ann.session
		ann.session = s.callAt(s.d, repeat).Session
		look(ann)
		s.pass(5 * time.Second)
		if ann.read(); ann.wentBack() != nil {
			s.failf("%v", ann.wentBack())
		}
	}
}

var _ = copiesStories.tell(
	story{"a put is repeated over a pending one that its own client has read", causal, repeatOverItsOwnRead((*onlooker).read), nil},
	story{"a put is repeated over such a one, and its client then reads in haste", causal, repeatOverItsOwnRead((*onlooker).readInHaste), nil},
)

// putFresh is the first attempt of a put under the ID of its name.
func (g aside) putFresh(name string, at *machine, session string, after ...call.Earlier) call.Reply {
	req := invoking(g.Group, "put", `{"key":"k","value":"`+name+`"}`, idOf(name))
	req.FreshID, req.Session, req.Order = true, session, call.Order{Nonce: 1, After: after}
	reply := g.callAt(at, req)
	g.mustWork(reply.Err)
	return reply
}

// readBesideAFirstAttempt has Bob and then Ann put at c, which the owner hears nothing of for a while. Ann repeats at the owner.
func readBesideAFirstAttempt(s *stage, mute func() (lift func()), look func(*onlooker)) error {
	g := s.farAt(s.c, s.d)
	r := &onlooker{aside: g, entry: s.c}
	lift := mute()
	g.putAs("bob", s.c)
	r.read()
	g.putFresh("ann", s.c, "")
	look(r)
	g.putAs("ann", s.owner)
	s.pass(300 * ms)
	lift()
	s.pass(5 * time.Second)
	r.read()
	return r.wentBack()
}

func overtakenBefore(look func(*onlooker)) func(*stage) {
	return func(s *stage) {
		if err := readBesideAFirstAttempt(s, func() func() { return s.hold(s.c, s.owner, wire.Call) }, look); err != nil {
			s.failf("%v", err)
		}
	}
}

// shareAKeyBesideACutLink has two players take turns to put one key at c, which reaches the owner only by way of others.
func shareAKeyBesideACutLink(s *stage, lasts time.Duration) {
	g := s.farAt(s.c)
	s.hold(s.owner, s.c)
	s.hold(s.c, s.owner)
	var sessions [2]string
	for cut, i := s.now, 0; s.now < cut+lasts; i++ {
		began := s.now
		sessions[i%2] = g.putFresh(s.timedID(0), s.c, sessions[i%2]).Session
		if began > cut+5*time.Second && s.now-began > 1500*ms {
			s.failf("%v into the cut, a put takes %v", began-cut, s.now-began)
		}
		s.pass(100 * ms)
	}
}

var _ = copiesStories.tell(
	story{"players share a key at a site whose link to the owner is cut", causal, func(s *stage) { shareAKeyBesideACutLink(s, 9*time.Second) }, nil},
	story{"players share a key at a site whose link to the owner stays cut", causal, func(s *stage) { shareAKeyBesideACutLink(s, 30*time.Second) }, nil},

	story{"a repeat overtakes a first attempt whose site has another put pending", causal, overtakenBefore((*onlooker).read), nil},

	story{"a repeat overtakes such an attempt, and the reader writes another key first", causal, overtakenBefore(func(r *onlooker) {
		req := invoking(r.Group, "add", `{"key":"n","n":1}`, "")
		req.Session = r.session
		r.session = r.callAt(r.entry, req).Session
		r.read()
	}), nil},
)

// shows plays a story whose check is expected to fail.
func shows(t *testing.T, name string, play func(*stage) error) { showsAt(t, causal, name, play) }

// holds plays one whose check must pass.
func holds(t *testing.T, play func(*stage) error) {
	t.Helper()
	story{kind: causal, play: func(s *stage) {
		if err := play(s); err != nil {
			s.failf("%v", err)
		}
	}}.takeAll(t)
}

func showsAt(t *testing.T, kind groupKind, name string, play func(*stage) error) {
	knownbug.Shows(t, name, func() (broken error) {
		if failure := (story{kind: kind, play: func(s *stage) { broken = play(s) }}).take(1); failure != "" {
			t.Fatal(failure)
		}
		return broken
	})
}

// overtakenInReach has Ann overwrite Bob's pending put at c, and her repeat commit first. The overwrite is the play's to make.
func overtakenInReach(s *stage, method, argument string, overwrite func(*onlooker)) error {
	g := s.farAt(s.c, s.d)
	r := &onlooker{aside: g, entry: s.c}
	r.read()
	s.delayPushes(s.c)
	g.putFresh("bob", s.c, "")
	r.read()
	s.after(300*ms, func() {
		repeat := invoking(g.Group, method, argument, idOf("ann"))
		repeat.Timeout = time.Second
		s.owner.process.post(func() { s.owner.process.node.Call(repeat, func(call.Reply) {}) })
	})
	overwrite(r)
	s.pass(5 * time.Second)
	r.read()
	return r.wentBack()
}

const annsPut = `{"key":"k","value":"ann"}`

func neverGoesBack(overwrite func(*onlooker)) func(*stage) {
	return func(s *stage) {
		if err := overtakenInReach(s, "put", annsPut, overwrite); err != nil {
			s.failf("%v", err)
		}
	}
}

// pipeline has Bob write another key, in a call that left before his put was answered.
func (r *onlooker) pipeline() {
	next := invoking(r.Group, "add", `{"key":"n","n":1}`, idOf("next"))
	next.FreshID, next.Order = true, call.Order{Nonce: 1, After: []call.Earlier{{ID: idOf("bob"), Nonce: 1}}}
	began, reply := r.now, r.callAt(r.entry, next)
	if r.mustWork(reply.Err); r.now-began > 400*ms {
		r.failf("a pipelined write waits %v", r.now-began)
	}
	r.session = reply.Session
}

// lag lets the repeat commit, unknown to the site. A read would hurry the site's writes ahead of it.
func (r *onlooker) lag() {
	r.after(600*ms, r.hold(anyone, r.entry, wire.Update))
	r.pass(400 * ms)
}

func (r *onlooker) readInHaste() {
	hasty := invoking(r.Group, "get", `{"key":"k"}`, "")
	hasty.Session, hasty.Timeout = r.session, 100*ms
	r.hear(outcome(r.world, func(then func(call.Reply)) { r.entry.process.post(func() { r.entry.process.node.Call(hasty, then) }) }))
}

var _ = copiesStories.tell(
	story{"a repeat overtakes the overwrite of a client that pipelines its writes", causal, neverGoesBack(func(bob *onlooker) {
		bob.putFresh("ann", bob.entry, "")
		bob.pipeline()
		bob.read()
	}), nil},

	story{"a repeat overtakes an overwrite whose reader has a short timeout", causal, neverGoesBack(func(r *onlooker) {
		r.putFresh("ann", r.entry, "")
		r.lag()
		r.readInHaste()
	}), nil},

	story{"a repeat overtakes an overwrite whose own client read the key meanwhile", causal, neverGoesBack(func(ann *onlooker) {
		ann.session = ann.putFresh("ann", ann.entry, "").Session
		ann.read()
	}), nil},
)

func TestNoClientGoesBackAfterItsOwnSwap(t *testing.T) {
	t.Parallel()
	const swap = `{"key":"k","old":"bob","new":"ann"}`
	holds(t, func(s *stage) error {
		return overtakenInReach(s, "cas", swap, func(ann *onlooker) {
			req := invoking(ann.Group, "cas", swap, idOf("ann"))
			req.FreshID = true
			reply := ann.callAt(ann.entry, req)
			if ann.session = reply.Session; bytes.Contains(reply.Result, []byte(`"swapped":true`)) {
				ann.saw = append(ann.saw, "ann")
			}
		})
	})
}

func TestNoClientGoesBackAfterAPipelinedWriteAndAHastyRead(t *testing.T) {
	t.Parallel()
	holds(t, func(s *stage) error {
		return overtakenInReach(s, "put", annsPut, func(bob *onlooker) {
			bob.putFresh("ann", bob.entry, "")
			bob.pipeline()
			bob.lag()
			bob.readInHaste()
		})
	})
}
