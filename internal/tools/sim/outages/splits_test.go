package outages

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/tools/city"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

// inFarCity plays each take in a calm city, whose groups were born at any nodes.
func inFarCity(t *testing.T, metros, edges int, play func(*stage.Stage)) {
	for seed := uint64(1); seed <= *stage.Takes; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			p := sim.Calm(sim.SmallCity(city.Far, metros, 3, edges, 3))
			p.Lanes, p.KeepsMemory = sim.LanesOf(seed), true
			s := &stage.Stage{World: sim.NewWorld(p, rand.New(rand.NewPCG(seed, 2)), stage.TraceOf(seed))}
			s.Unmarked = true
			if failure := s.Try(func() {
				s.Found()
				for _, level := range []call.Level{call.Strict, call.Strict, call.Strict, call.Strict, call.Bounded, call.Causal} {
					s.G = s.AddGroup("kv", level)
					s.NewClient(s.Machines[0]).MustSave(s.Put())
				}
				s.Await(sim.RepairWithin, s.Weakness)
				play(s)
				s.Heal()
				s.Conclude()
			}); failure != "" {
				t.Error(failure)
			}
		})
	}
}

// This is the audit's fault "split" in its city "far". Each entry has read its group once, since the directory may end up on the other side.
func TestTheSideWithMostVotersWorksAfterAnySplit(t *testing.T) {
	t.Parallel()
	inFarCity(t, 3, 18, func(s *stage.Stage) {
		for _, s.G = range s.Groups[:4] {
			s.Pass(s.UpTo(15 * time.Second))
			s.Await(sim.RepairWithin, s.Weakness)
			sides := slices.Clone(s.Machines)
			s.Rand.Shuffle(len(sides), func(i, j int) { sides[i], sides[j] = sides[j], sides[i] })
			n := 1 + s.Rand.IntN(len(sides)/2)
			major, minor := sides[n:], sides[:n]
			info, _ := s.Inspect(major[0], s.G)
			if beyond := slices.DeleteFunc(slices.Clone(minor), func(m *sim.Machine) bool { return !slices.Contains(info.Replicas, m.Name) }); 2*len(beyond) > len(info.Replicas) {
				major = minor
			}
			entry, c := sim.Pick(s.Rand, major...), s.NewClient(major[0])
			c.Must(s.Dump(), entry, sim.ProgressWithin)
			back := s.Isolate(major...)
			c.Must(s.Put(), entry, sim.FailOverWithin)
			back()
		}
	})
}

// The gate of a rolling restart waits for this.
func TestEachDomainIsSoonAtFullStrengthAfterARestartBesideADeadEdge(t *testing.T) {
	t.Parallel()
	inFarCity(t, 1, 15, func(s *stage.Stage) {
		dead := sim.Pick(s.Rand, slices.DeleteFunc(slices.Clone(s.Machines), func(m *sim.Machine) bool { return m.Kind != member.Edge })...)
		up := slices.DeleteFunc(slices.Clone(s.Machines), func(m *sim.Machine) bool { return m == dead })
		for _, s.G = range s.Groups {
			s.MustWriteAt(dead, sim.ProgressWithin)
		}
		dead.Crash()
		s.Pass(s.UpTo(40 * time.Second))
		for _, first := range slices.CompactFunc(slices.Clone(up), func(a, b *sim.Machine) bool { return a.Domain == b.Domain }) {
			stopping := 0
			for _, m := range up {
				if m.Domain == first.Domain {
					stopping++
					m.Stop(func() {
						stopping--
						s.After(ms, m.Start)
					})
				}
			}
			s.Within(sim.ProgressWithin, func() bool { return stopping == 0 })
			s.Pass(10 * ms)
			s.Await(sim.RepairWithin, func() string {
				for _, m := range up {
					status := stage.Status(m)
					awaits := slices.ContainsFunc(status.Awaiting, func(name string) bool { return name != dead.Name })
					if !status.Ready || status.UnderStrength > 0 || awaits || m.Domain == first.Domain && len(status.StoppedBy) > 0 {
						return fmt.Sprintf("%s has status %+v", m.Name, status)
					}
				}
				return ""
			})
			for _, s.G = range s.Groups {
				s.MustWriteAt(sim.Pick(s.Rand, up...), sim.FailOverWithin)
			}
		}
	})
}
