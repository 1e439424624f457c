package sim

import (
	"strings"
	"testing"
	"time"

	"tagalong/internal/call"
)

func TestOneWriteInPassingOpensNoSite(t *testing.T) {
	t.Parallel()
	write := func(s *stage, c *client) { c.must(s.put(), s.d, progressWithin) }
	for _, visit := range []struct {
		name   string
		missed int
		calls  func(*stage, *client)
		sites  int64
	}{
		{"one write", 20, write, 0},
		{"to a group of its own", 0, write, 1},
		{"a read", 20, func(s *stage, c *client) { c.must(s.dump(), s.d, progressWithin) }, 1},
		{"two writes", 20, func(s *stage, c *client) {
			write(s, c)
			for range 20 {
				s.do(s.owner, s.put())
				s.pass(time.Second)
			}
			write(s, c)
		}, 1},
		{"one write for each of a server's sessions", 0, func(s *stage, c *client) {
			rider := s.newClient(s.c)
			rider.must(s.put(), s.c, progressWithin)
			for range 20 {
				s.do(s.owner, s.put())
			}
			write(s, c)
			write(s, rider)
		}, 0},
		{"a write and an approach", 20, func(s *stage, c *client) {
			write(s, c)
			s.d.process.post(func() { s.d.process.node.Approach(s.g.Group, c.tokens[s.g], call.Caller{}) })
		}, 1},
		{"over plain HTTP", 20, func(s *stage, c *client) {
			plain := s.put()
			plain.noStandby = true
			c.must(plain, s.d, progressWithin)
		}, 1},
	} {
		t.Run(visit.name, func(t *testing.T) {
			t.Parallel()
			playOnce(t, causal, func(s *stage) {
				traveller := s.newClient(s.c)
				traveller.must(s.put(), s.c, progressWithin)
				for range visit.missed {
					s.do(s.owner, s.put())
				}
				visit.calls(s, traveller)
				if s.pass(time.Second); s.d.status().Copies != visit.sites {
					s.failf("its entry has %d sites", s.d.status().Copies)
				}
			})
		})
	}
}

// A standby takes a cell's neighbourhoods over, and opens its sites of them, just when its calls have no time to spare.
func TestAnOwnerFillsItsOwnSiteAPieceATurn(t *testing.T) {
	t.Parallel()
	playOnce(t, causal, func(s *stage) {
		const values, valueBytes = 100, 10_000
		s.keys, s.valueBytes = values/10, valueBytes // the limit on bytes copied allows for these over ten times
		for range values {
			large := s.put()
			large.arg.Value = new(strings.Repeat("x", valueBytes))
			s.do(s.owner, large)
		}
		s.settleOn(s.d, s.owner, s.b)
		copied := func() uint64 { return s.d.status().Counters.BytesCopied }
		first := copied()
		s.begin(s.d, s.put())
		for range 2000 {
			before := copied()
			if s.pass(ms / 20); copied()-before > 200_000 {
				s.failf("%d bytes were copied at once", copied()-before)
			}
		}
		if copied()-first < values*valueBytes {
			s.failf("the site has got only %d bytes", copied()-first)
		}
	})
}
