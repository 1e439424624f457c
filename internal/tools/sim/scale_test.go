package sim

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/node"
	"tagalong/internal/tools/city"
)

// traffic is what the nodes of one kind send, each, in a second.
type traffic struct{ frames, bytes, mostFrames, peers, mostPeers float64 }

// background founds a city, has every edge make a group, and measures it once it has gone quiet.
func background(t *testing.T, edges int) map[member.Kind]traffic {
	c, err := city.Sized(city.Far, edges).Generate()
	if err != nil {
		t.Fatal(err)
	}
	p := calm(c)
	p.maxSteps = 1e9
	w, measured := newWorld(p, rand.New(rand.NewPCG(1, 2)), nil), map[member.Kind]traffic{}
	failure := w.try(func() {
		w.found()
		t.Logf("%d nodes have joined after %v", len(w.machines), w.now.Round(ms))
		var answered int
		for _, m := range w.machines {
			c := w.stranger()
			c.attempt(c.invent(w.addGroup("inventory", call.Strict), true), m, progressWithin, func(reply call.Reply) {
				if isFinal(reply) {
					answered++
				}
			})
		}
		if !w.within(progressWithin, func() bool { return answered == len(w.machines) }) {
			w.failf("only %d groups were born", answered)
		}
		const window = 5 * time.Second
		w.pass(6 * time.Second)
		for _, m := range w.machines {
			m.framesSent, m.bytesSent, m.sentTo = 0, 0, map[*machine]bool{}
		}
		w.pass(window)
		for _, m := range w.machines {
			sum, share := measured[m.Kind], 1/float64(len(c.OfKind(m.Kind)))
			frames, peers := float64(m.framesSent)/window.Seconds(), float64(len(m.sentTo))
			measured[m.Kind] = traffic{sum.frames + share*frames, sum.bytes + share*float64(m.bytesSent)/window.Seconds(),
				max(sum.mostFrames, frames), sum.peers + share*peers, max(sum.mostPeers, peers)}
		}
	})
	if failure != "" {
		t.Fatal(failure)
	}
	for _, kind := range []member.Kind{member.Edge, member.Regional} {
		t.Logf("%d nodes, each %s: %+.1f", len(w.machines), kind, measured[kind])
	}
	return measured
}

func TestBackgroundCostDoesNotGrowWithTheCluster(t *testing.T) {
	t.Parallel()
	if !*large {
		t.Skip("needs -sim.large")
	}
	small, full := background(t, 96), background(t, 1200)
	for kind, was := range small {
		if is := full[kind]; is.frames > 1.5*was.frames || is.bytes > 1.5*was.bytes {
			t.Errorf("each %s sent %+.1f in the small city, and %+.1f in the large", kind, was, is)
		}
	}
}

func TestNoNodeServesAModuleToAll(t *testing.T) {
	t.Parallel()
	edges, blob := 270, bytes.Repeat([]byte("wasm"), 16<<10)
	if *large {
		edges = 1200
	}
	c, err := city.Sized(city.Far, edges).Generate()
	if err != nil {
		t.Fatal(err)
	}
	p := calm(c)
	p.maxSteps = 1e9
	w := newWorld(p, rand.New(rand.NewPCG(1, 2)), nil)
	failure := w.try(func() {
		w.found()
		w.pass(time.Second)
		if err := w.command(w.machines[0], func(at *node.Node, done func(*call.Error)) { at.PutBlob("module", blob, done) }); err != nil {
			w.failf("%v", err)
		}
		fetched := 0
		for _, m := range w.machines {
			m.bytesSent = 0
			m.process.post(func() {
				m.process.node.GetBlob("module", func(got []byte, _ *call.Error) {
					if bytes.Equal(got, blob) {
						fetched++
					}
				})
			})
		}
		if !w.within(progressWithin, func() bool { return fetched == len(w.machines) }) {
			w.failf("only %d nodes got the module", fetched)
		}
		most := 0
		for _, m := range w.machines {
			most = max(most, int(m.bytesSent)/len(blob))
		}
		if t.Logf("of %d nodes, one sent the module %d times", len(w.machines), most); most > len(w.machines)*3/4 {
			w.failf("one node served nearly all")
		}
	})
	if failure != "" {
		t.Fatal(failure)
	}
}
