package sim

import (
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
