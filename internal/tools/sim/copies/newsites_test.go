package copies

import (
	"strings"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

func TestOneWriteInPassingOpensNoSite(t *testing.T) {
	t.Parallel()
	write := func(s *stage.Stage, c *sim.Client) { c.Must(s.Put(), s.D, sim.ProgressWithin) }
	for _, visit := range []struct {
		name   string
		missed int
		calls  func(*stage.Stage, *sim.Client)
		sites  int64
	}{
		{"one write", 20, write, 0},
		{"to a group of its own", 0, write, 1},
		{"a read", 20, func(s *stage.Stage, c *sim.Client) { c.Must(s.Dump(), s.D, sim.ProgressWithin) }, 1},
		{"two writes", 20, func(s *stage.Stage, c *sim.Client) {
			write(s, c)
			for range 20 {
				s.Do(s.Owner, s.Put())
				s.Pass(time.Second)
			}
			write(s, c)
		}, 1},
		{"one write for each of a server's sessions", 0, func(s *stage.Stage, c *sim.Client) {
			rider := s.NewClient(s.C)
			rider.Must(s.Put(), s.C, sim.ProgressWithin)
			for range 20 {
				s.Do(s.Owner, s.Put())
			}
			write(s, c)
			write(s, rider)
		}, 0},
		{"a write and an approach", 20, func(s *stage.Stage, c *sim.Client) {
			write(s, c)
			s.D.Process.Post(func() { s.D.Process.Node.Approach(s.G.Group, c.Tokens[s.G], call.Caller{}) })
		}, 1},
		{"over plain HTTP", 20, func(s *stage.Stage, c *sim.Client) {
			plain := s.Put()
			plain.NoStandby = true
			c.Must(plain, s.D, sim.ProgressWithin)
		}, 1},
	} {
		t.Run(visit.name, func(t *testing.T) {
			t.Parallel()
			stage.PlayOnce(t, stage.Causal, func(s *stage.Stage) {
				traveller := s.NewClient(s.C)
				traveller.Must(s.Put(), s.C, sim.ProgressWithin)
				for range visit.missed {
					s.Do(s.Owner, s.Put())
				}
				visit.calls(s, traveller)
				if s.Pass(time.Second); stage.Status(s.D).Copies != visit.sites {
					s.Failf("its entry has %d sites", stage.Status(s.D).Copies)
				}
			})
		})
	}
}

// A standby takes a cell's neighbourhoods over, and opens its sites of them, just when its calls have no time to spare.
func TestAnOwnerFillsItsOwnSiteAPieceATurn(t *testing.T) {
	t.Parallel()
	stage.PlayOnce(t, stage.Causal, func(s *stage.Stage) {
		const values, valueBytes = 100, 10_000
		s.Keys, s.ValueBytes = values/10, valueBytes // the limit on bytes copied allows for these over ten times
		for range values {
			large := s.Put()
			large.Arg.Value = new(strings.Repeat("x", valueBytes))
			s.Do(s.Owner, large)
		}
		s.SettleOn(s.D, s.Owner, s.B)
		copied := func() uint64 { return stage.Status(s.D).Counters.BytesCopied }
		first := copied()
		s.Begin(s.D, s.Put())
		for range 2000 {
			before := copied()
			if s.Pass(ms / 20); copied()-before > 200_000 {
				s.Failf("%d bytes were copied at once", copied()-before)
			}
		}
		if copied()-first < values*valueBytes {
			s.Failf("the site has got only %d bytes", copied()-first)
		}
	})
}
