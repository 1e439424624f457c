package placement

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/node"
	"tagalong/internal/tools/city"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

// traffic is what the nodes of one kind send, each, in a second.
type traffic struct{ frames, bytes, mostFrames, peers, mostPeers float64 }

// background founds a city, has every edge make a group, and measures it once it has gone quiet.
func background(t *testing.T, edges int) map[member.Kind]traffic {
	c, err := city.Sized(city.Far, edges).Generate()
	if err != nil {
		t.Fatal(err)
	}
	p := sim.Calm(c)
	p.MaxSteps = 1e9
	w, measured := sim.NewWorld(p, rand.New(rand.NewPCG(1, 2)), nil), map[member.Kind]traffic{}
	failure := w.Try(func() {
		w.Found()
		t.Logf("%d nodes have joined after %v", len(w.Machines), w.Now.Round(ms))
		var answered int
		for _, m := range w.Machines {
			c := w.Stranger()
			c.Attempt(c.Invent(w.AddGroup("inventory", call.Strict), true), m, sim.ProgressWithin, func(reply call.Reply) {
				if sim.IsFinal(reply) {
					answered++
				}
			})
		}
		if !w.Within(sim.ProgressWithin, func() bool { return answered == len(w.Machines) }) {
			w.Failf("only %d groups were born", answered)
		}
		const window = 5 * time.Second
		w.Pass(6 * time.Second)
		for _, m := range w.Machines {
			m.FramesSent, m.BytesSent, m.SentTo = 0, 0, map[*sim.Machine]bool{}
		}
		w.Pass(window)
		for _, m := range w.Machines {
			sum, share := measured[m.Kind], 1/float64(len(c.OfKind(m.Kind)))
			frames, peers := float64(m.FramesSent)/window.Seconds(), float64(len(m.SentTo))
			measured[m.Kind] = traffic{sum.frames + share*frames, sum.bytes + share*float64(m.BytesSent)/window.Seconds(),
				max(sum.mostFrames, frames), sum.peers + share*peers, max(sum.mostPeers, peers)}
		}
	})
	if failure != "" {
		t.Fatal(failure)
	}
	for _, kind := range []member.Kind{member.Edge, member.Regional} {
		t.Logf("%d nodes, each %s: %+.1f", len(w.Machines), kind, measured[kind])
	}
	return measured
}

func TestBackgroundCostDoesNotGrowWithTheCluster(t *testing.T) {
	t.Parallel()
	if !*stage.Large {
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
	if *stage.Large {
		edges = 1200
	}
	c, err := city.Sized(city.Far, edges).Generate()
	if err != nil {
		t.Fatal(err)
	}
	p := sim.Calm(c)
	p.MaxSteps = 1e9
	w := sim.NewWorld(p, rand.New(rand.NewPCG(1, 2)), nil)
	failure := w.Try(func() {
		w.Found()
		w.Pass(time.Second)
		if err := w.Command(w.Machines[0], func(at *node.Node, done func(*call.Error)) { at.PutBlob("module", blob, done) }); err != nil {
			w.Failf("%v", err)
		}
		fetched := 0
		for _, m := range w.Machines {
			m.BytesSent = 0
			m.Process.Post(func() {
				m.Process.Node.GetBlob("module", func(got []byte, _ *call.Error) {
					if bytes.Equal(got, blob) {
						fetched++
					}
				})
			})
		}
		if !w.Within(sim.ProgressWithin, func() bool { return fetched == len(w.Machines) }) {
			w.Failf("only %d nodes got the module", fetched)
		}
		most := 0
		for _, m := range w.Machines {
			most = max(most, int(m.BytesSent)/len(blob))
		}
		if t.Logf("of %d nodes, one sent the module %d times", len(w.Machines), most); most > len(w.Machines)*3/4 {
			w.Failf("one node served nearly all")
		}
	})
	if failure != "" {
		t.Fatal(failure)
	}
}
