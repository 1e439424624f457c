package replay

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"tagalong/client"
	"tagalong/internal/api/apitest"
	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/tools/city"
)

// phoneAt gives a phone in the cell of a scripted node, in a run whose clock has been going for a time.
func phoneAt(ctx context.Context, t *testing.T, node *apitest.Node, since, duration time.Duration) *phone {
	c := &city.City{Nodes: []member.Profile{{Name: node.Name, Kind: member.Edge}}}
	r := &run{ctx: ctx, city: c, net: newNetwork(c), dialer: &dialer{}, start: time.Now().Add(-since), ledger: &ledger{results: make(chan *result, 100)}}
	r.History, r.Sample, r.Duration, r.Part.Of = filepath.Join(t.TempDir(), "history"), 1, duration, 1
	r.net.entries[0], r.pool = []client.Entry{{Name: node.Name, URL: node.URL}}, client.NewPool(client.Config{Token: apitest.AdminToken})
	var err error
	if r.metronome, err = newMetronome(0); err != nil {
		t.Fatal(err)
	}
	r.Radio = 30 * time.Millisecond // so the recorder takes its time, and the air none
	if r.recorder, err = newRecorder(r); err != nil {
		t.Fatal(err)
	}
	r.Radio = 0
	t.Cleanup(func() {
		r.pool.Close()
		r.metronome.stop()
		_ = r.recorder.close()
	})
	r.addLane()
	return r.newPhone(0)
}

var aCounter = call.Group{Function: "kv", Name: "g"}

func TestAWriteIsInTheFileBeforeItReachesItsEntry(t *testing.T) {
	node := apitest.Start(t, "a").Nodes[0]
	p := phoneAt(t.Context(), t, node, 0, time.Hour)
	r := p.run
	node.Script(func(req call.Request, done func(call.Reply)) {
		if recorded, _ := os.ReadFile(r.History); !bytes.Contains(recorded, []byte(req.ID)) {
			t.Errorf("the write %s is in no record", req.ID)
		}
		done(call.Reply{Saved: call.SavedYes})
	})
	const writes = 20
	for range writes {
		seed := bump(p, aCounter)
		if _, err := seed.caller().Call(t.Context(), seed.request()); err != nil {
			t.Fatal(err)
		}
	}
	r.openLanes()
	for range writes {
		r.send(time.Since(r.start), bump(p, aCounter))
		p.lane.air.Load().advance(unset, func() bool { return p.lane.inFlight.Load() == 0 })
	}
	if len(node.Received()) < 2*writes {
		t.Errorf("only %d writes came", len(node.Received()))
	}
}

func TestACallWhoseTimeIsUpIsCountedAndNotSent(t *testing.T) {
	stopped, stop := context.WithCancel(t.Context())
	stop()
	for name, c := range map[string]struct {
		ctx    context.Context
		behind time.Duration
	}{"far behind": {t.Context(), call.DefaultTimeout}, "told to stop": {stopped, time.Second}} {
		node := apitest.Start(t, "a").Nodes[0]
		p := phoneAt(c.ctx, t, node, c.behind, time.Hour)
		p.run.openLanes()
		if !p.lane.playUntil(0) {
			t.Errorf("%s: a call that was due is left out of the count", name)
		}
		p.run.send(0, bump(p, aCounter))
		p.lane.finish()
		if res := <-p.run.ledger.results; res.answered() || res.err.MaybeApplied || res.lag < c.behind || len(node.Received()) > 0 {
			t.Errorf("%s: it ended with %v and a lag of %v, and the node got %d calls", name, res.err, res.lag, len(node.Received()))
		}
	}
}

func TestNothingReachesAnEntryOnceTheLastCallsTimeIsUp(t *testing.T) {
	p := phoneAt(t.Context(), t, apitest.Start(t, "a").Nodes[0], time.Second+call.DefaultTimeout, time.Second)
	p.run.openLanes()
	a := p.lane.air.Load()
	for _, due := range []time.Duration{0, time.Hour} {
		a.carry(&message{due: due, phone: p, arrive: func() { t.Errorf("a message that was due at %v was sent", due) }}, true)
	}
	a.transmit(unset)
	a.close()
}
