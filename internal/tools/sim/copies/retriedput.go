package copies

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"github.com/google/uuid"
	"slices"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
	"tagalong/internal/wire"
)

// onlooker follows one key at one entry, with its session.
type onlooker struct {
	stage.Aside
	entry   *sim.Machine
	session string
	saw     []string
}

func (r *onlooker) read() {
	req := stage.Invoking(r.Group, "get", `{"key":"k"}`, "")
	req.Session = r.session
	r.hear(r.CallAt(r.entry, req))
}

func (r *onlooker) hear(reply call.Reply) {
	var got struct{ Value string }
	if reply.Err != nil || json.Unmarshal(reply.Result, &got) != nil {
		r.Failf("a read gives %s, %v", reply.Result, reply.Err)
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
	binary.BigEndian.PutUint64(id[:], uint64(sim.Epoch.UnixMilli())<<16|0x7000)
	return id.String()
}

// putAs puts a name under the ID of that name.
func putAs(g stage.Aside, name string, at *sim.Machine) call.Reply {
	reply := g.CallAt(at, stage.Invoking(g.Group, "put", `{"key":"k","value":"`+name+`"}`, idOf(name)))
	if reply.Err != nil {
		g.Failf("the put of %s at %s gives %v", name, at.Name, reply.Err)
	}
	return reply
}

// readBesideARepeat has Ann's put run at c. At d, which hears nothing of that for a while, Bob puts and Ann repeats.
func readBesideARepeat(s *stage.Stage, deafen func() (lift func())) error {
	g := s.FarAt(s.C, s.D)
	r := &onlooker{Aside: g, entry: s.D}
	lift := deafen()
	putAs(g, "ann", s.C)
	s.Pass(400 * ms)
	putAs(g, "bob", s.D)
	r.read()
	putAs(g, "ann", s.D)
	r.read()
	lift()
	s.Pass(5 * time.Second)
	r.read()
	return r.wentBack()
}

var _ = Stories.Tell(stage.Story{Name: "a put is repeated at a site that has another pending", Kind: stage.Causal, Play: func(s *stage.Stage) {
	late := func() func() {
		lift := s.Hold(stage.Anyone, s.D, wire.Update)
		s.After(600*ms, lift)
		return lift
	}
	if err := readBesideARepeat(s, late); err != nil {
		s.Failf("%v", err)
	}
}})

// repeatOverItsOwnRead has Ann repeat her put at d, where she has read Bob's pending one, and then look.
func repeatOverItsOwnRead(look func(*onlooker)) func(*stage.Stage) {
	return func(s *stage.Stage) {
		g := s.FarAt(s.C, s.D)
		ann := &onlooker{Aside: g, entry: s.D}
		s.After(600*ms, s.Hold(stage.Anyone, s.D, wire.Update))
		putAs(g, "ann", s.C)
		s.Pass(400 * ms)
		putAs(g, "bob", s.D)
		ann.read()
		repeat := stage.Invoking(g.Group, "put", annsPut, idOf("ann"))
		repeat.Session = ann.session
		ann.session = s.CallAt(s.D, repeat).Session
		look(ann)
		s.Pass(5 * time.Second)
		if ann.read(); ann.wentBack() != nil {
			s.Failf("%v", ann.wentBack())
		}
	}
}

var _ = Stories.Tell(
	stage.Story{Name: "a put is repeated over a pending one that its own client has read", Kind: stage.Causal, Play: repeatOverItsOwnRead((*onlooker).read)},
	stage.Story{Name: "a put is repeated over such a one, and its client then reads in haste", Kind: stage.Causal, Play: repeatOverItsOwnRead((*onlooker).readInHaste)},
)

// putFresh is the first attempt of a put under the ID of its name.
func putFresh(g stage.Aside, name string, at *sim.Machine, session string, after ...call.Earlier) call.Reply {
	req := stage.Invoking(g.Group, "put", `{"key":"k","value":"`+name+`"}`, idOf(name))
	req.FreshID, req.Session, req.Order = true, session, call.Order{Nonce: 1, After: after}
	reply := g.CallAt(at, req)
	g.MustWork(reply.Err)
	return reply
}

// readBesideAFirstAttempt has Bob and then Ann put at c, which the owner hears nothing of for a while. Ann repeats at the owner.
func readBesideAFirstAttempt(s *stage.Stage, mute func() (lift func()), look func(*onlooker)) error {
	g := s.FarAt(s.C, s.D)
	r := &onlooker{Aside: g, entry: s.C}
	lift := mute()
	putAs(g, "bob", s.C)
	r.read()
	putFresh(g, "ann", s.C, "")
	look(r)
	putAs(g, "ann", s.Owner)
	s.Pass(300 * ms)
	lift()
	s.Pass(5 * time.Second)
	r.read()
	return r.wentBack()
}

func overtakenBefore(look func(*onlooker)) func(*stage.Stage) {
	return func(s *stage.Stage) {
		if err := readBesideAFirstAttempt(s, func() func() { return s.Hold(s.C, s.Owner, wire.Call) }, look); err != nil {
			s.Failf("%v", err)
		}
	}
}

// shareAKeyBesideACutLink has two players take turns to put one key at c, which reaches the owner only by way of others.
func shareAKeyBesideACutLink(s *stage.Stage, lasts time.Duration) {
	g := s.FarAt(s.C)
	s.Hold(s.Owner, s.C)
	s.Hold(s.C, s.Owner)
	var sessions [2]string
	for cut, i := s.Now, 0; s.Now < cut+lasts; i++ {
		began := s.Now
		sessions[i%2] = putFresh(g, s.TimedID(0), s.C, sessions[i%2]).Session
		if began > cut+5*time.Second && s.Now-began > 1500*ms {
			s.Failf("%v into the cut, a put takes %v", began-cut, s.Now-began)
		}
		s.Pass(100 * ms)
	}
}

var _ = Stories.Tell(
	stage.Story{Name: "players share a key at a site whose link to the owner is cut", Kind: stage.Causal, Play: func(s *stage.Stage) { shareAKeyBesideACutLink(s, 9*time.Second) }},
	stage.Story{Name: "players share a key at a site whose link to the owner stays cut", Kind: stage.Causal, Play: func(s *stage.Stage) { shareAKeyBesideACutLink(s, 30*time.Second) }},

	stage.Story{Name: "a repeat overtakes a first attempt whose site has another put pending", Kind: stage.Causal, Play: overtakenBefore((*onlooker).read)},

	stage.Story{Name: "a repeat overtakes such an attempt, and the reader writes another key first", Kind: stage.Causal, Play: overtakenBefore(func(r *onlooker) {
		req := stage.Invoking(r.Group, "add", `{"key":"n","n":1}`, "")
		req.Session = r.session
		r.session = r.CallAt(r.entry, req).Session
		r.read()
	})},
)

// overtakenInReach has Ann overwrite Bob's pending put at c, and her repeat commit first. The overwrite is the play's to make.
func overtakenInReach(s *stage.Stage, method, argument string, overwrite func(*onlooker)) error {
	g := s.FarAt(s.C, s.D)
	r := &onlooker{Aside: g, entry: s.C}
	r.read()
	delayPushes(s, s.C)
	putFresh(g, "bob", s.C, "")
	r.read()
	s.After(300*ms, func() {
		repeat := stage.Invoking(g.Group, method, argument, idOf("ann"))
		repeat.Timeout = time.Second
		s.Owner.Process.Post(func() { s.Owner.Process.Node.Call(repeat, func(call.Reply) {}) })
	})
	overwrite(r)
	s.Pass(5 * time.Second)
	r.read()
	return r.wentBack()
}

const annsPut = `{"key":"k","value":"ann"}`

func neverGoesBack(overwrite func(*onlooker)) func(*stage.Stage) {
	return func(s *stage.Stage) {
		if err := overtakenInReach(s, "put", annsPut, overwrite); err != nil {
			s.Failf("%v", err)
		}
	}
}

// pipeline has Bob write another key, in a call that left before his put was answered.
func (r *onlooker) pipeline() {
	next := stage.Invoking(r.Group, "add", `{"key":"n","n":1}`, idOf("next"))
	next.FreshID, next.Order = true, call.Order{Nonce: 1, After: []call.Earlier{{ID: idOf("bob"), Nonce: 1}}}
	began, reply := r.Now, r.CallAt(r.entry, next)
	if r.MustWork(reply.Err); r.Now-began > 400*ms {
		r.Failf("a pipelined write waits %v", r.Now-began)
	}
	r.session = reply.Session
}

// lag lets the repeat commit, unknown to the site. A read would hurry the site's writes ahead of it.
func (r *onlooker) lag() {
	r.After(600*ms, r.Hold(stage.Anyone, r.entry, wire.Update))
	r.Pass(400 * ms)
}

func (r *onlooker) readInHaste() {
	hasty := stage.Invoking(r.Group, "get", `{"key":"k"}`, "")
	hasty.Session, hasty.Timeout = r.session, 100*ms
	r.hear(sim.Outcome(r.World, func(then func(call.Reply)) { r.entry.Process.Post(func() { r.entry.Process.Node.Call(hasty, then) }) }))
}

var _ = Stories.Tell(
	stage.Story{Name: "a repeat overtakes the overwrite of a client that pipelines its writes", Kind: stage.Causal, Play: neverGoesBack(func(bob *onlooker) {
		putFresh(bob.Aside, "ann", bob.entry, "")
		bob.pipeline()
		bob.read()
	})},

	stage.Story{Name: "a repeat overtakes an overwrite whose reader has a short timeout", Kind: stage.Causal, Play: neverGoesBack(func(r *onlooker) {
		putFresh(r.Aside, "ann", r.entry, "")
		r.lag()
		r.readInHaste()
	})},

	stage.Story{Name: "a repeat overtakes an overwrite whose own client read the key meanwhile", Kind: stage.Causal, Play: neverGoesBack(func(ann *onlooker) {
		ann.session = putFresh(ann.Aside, "ann", ann.entry, "").Session
		ann.read()
	})},
)
