package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/tools/city"
)

// inFarCity plays each take in a calm city, whose groups were born at any nodes.
func inFarCity(t *testing.T, metros, edges int, play func(*stage)) {
	for seed := uint64(1); seed <= *takes; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			p := calm(smallCity(city.Far, metros, 3, edges, 3))
			p.lanes, p.keepsMemory = lanesOf(seed), true
			s := &stage{world: newWorld(p, rand.New(rand.NewPCG(seed, 2)), traceOf(seed))}
			s.unmarked = true
			if failure := s.try(func() {
				s.found()
				for _, level := range []call.Level{call.Strict, call.Strict, call.Strict, call.Strict, call.Bounded, call.Causal} {
					s.g = s.addGroup("kv", level)
					s.newClient(s.machines[0]).mustSave(s.put())
				}
				s.await(repairWithin, s.weakness)
				play(s)
				s.heal()
				s.conclude()
			}); failure != "" {
				t.Error(failure)
			}
		})
	}
}

// This is the audit's fault "split" in its city "far". Each entry has read its group once, since the directory may end up on the other side.
func TestTheSideWithMostVotersWorksAfterAnySplit(t *testing.T) {
	t.Parallel()
	inFarCity(t, 3, 18, func(s *stage) {
		for _, s.g = range s.groups[:4] {
			s.pass(s.upTo(15 * time.Second))
			s.await(repairWithin, s.weakness)
			sides := slices.Clone(s.machines)
			s.rand.Shuffle(len(sides), func(i, j int) { sides[i], sides[j] = sides[j], sides[i] })
			n := 1 + s.rand.IntN(len(sides)/2)
			major, minor := sides[n:], sides[:n]
			info, _ := s.inspect(major[0], s.g)
			if beyond := slices.DeleteFunc(slices.Clone(minor), func(m *machine) bool { return !slices.Contains(info.Replicas, m.Name) }); 2*len(beyond) > len(info.Replicas) {
				major = minor
			}
			entry, c := pick(s.rand, major...), s.newClient(major[0])
			c.must(s.dump(), entry, progressWithin)
			back := s.isolate(major...)
			c.must(s.put(), entry, failOverWithin)
			back()
		}
	})
}

// The gate of a rolling restart waits for this.
func TestEachDomainIsSoonAtFullStrengthAfterARestartBesideADeadEdge(t *testing.T) {
	t.Parallel()
	inFarCity(t, 1, 15, func(s *stage) {
		dead := pick(s.rand, slices.DeleteFunc(slices.Clone(s.machines), func(m *machine) bool { return m.Kind != member.Edge })...)
		up := slices.DeleteFunc(slices.Clone(s.machines), func(m *machine) bool { return m == dead })
		for _, s.g = range s.groups {
			s.mustWriteAt(dead, progressWithin)
		}
		dead.crash()
		s.pass(s.upTo(40 * time.Second))
		for _, first := range slices.CompactFunc(slices.Clone(up), func(a, b *machine) bool { return a.Domain == b.Domain }) {
			stopping := 0
			for _, m := range up {
				if m.Domain == first.Domain {
					stopping++
					m.stop(func() {
						stopping--
						s.after(ms, m.start)
					})
				}
			}
			s.within(progressWithin, func() bool { return stopping == 0 })
			s.pass(10 * ms)
			s.await(repairWithin, func() string {
				for _, m := range up {
					status := m.status()
					awaits := slices.ContainsFunc(status.Awaiting, func(name string) bool { return name != dead.Name })
					if !status.Ready || status.UnderStrength > 0 || awaits || m.Domain == first.Domain && len(status.StoppedBy) > 0 {
						return fmt.Sprintf("%s has status %+v", m.Name, status)
					}
				}
				return ""
			})
			for _, s.g = range s.groups {
				s.mustWriteAt(pick(s.rand, up...), failOverWithin)
			}
		}
	})
}
