package sim

import (
	"math/rand/v2"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/member"
	"tagalong/internal/node"
	"tagalong/internal/tools/city"
)

func (s *stage) tryMint(at *machine, function string) *call.Error {
	return s.command(at, func(n *node.Node, done func(*call.Error)) {
		n.Mint(function, "g", 1, call.Caller{}, func(_ []string, err *call.Error) { done(err) })
	})
}

var _ = movesStories.tell(story{"a node mints while the root and one of its partners are out of reach", strict, func(s *stage) {
	kept := s.groups
	s.mint(s.c, "kv")
	s.pass(5 * time.Second) // for the first era
	voters := s.spare(s.c)
	s.groups = kept
	s.hush(s.c)
	for _, m := range voters[1:] {
		if m.Kind != member.Regional {
			m.crash()
			break
		}
	}
	s.pass(3 * time.Second)
	if err := s.tryMint(s.c, "kv"); err != nil {
		s.failf("minting fails: %v", err)
	}
}, []string{"minting waits for the root"}})

// Every edge mints for two functions, again and again, while one after another is out. -v prints the counts.
func TestTheRootKeepsFewBirthplaces(t *testing.T) {
	t.Parallel()
	const edges, eras, outages = 24, 3, 24
	s := &stage{world: newWorld(calm(smallCity(city.Far, 1, 3, edges, 1)), rand.New(rand.NewPCG(1, 1)), nil)}
	failure := s.try(func() {
		s.found()
		s.addGroup("kv", call.Strict)
		s.addGroup("inventory", call.Strict)
		for era := range eras {
			for range outages {
				out := pick(s.rand, s.machines[3:]...)
				wake := out.pause()
				s.pass(time.Second)
				for _, m := range s.machines[3:] {
					if m != out {
						s.mint(m, pick(s.rand, "kv", "inventory"))
					}
				}
				wake()
			}
			if t.Logf("era %d: %d birthplaces", era, s.birthplaces()); s.birthplaces() > min(era+1, 2)*5*edges {
				s.failf("the root has %d birthplaces", s.birthplaces())
			}
			s.sleep(61 * time.Minute)
			s.pass(5 * time.Second)
		}
	})
	if failure != "" {
		t.Fatal(failure)
	}
}

func TestAPlayerMintsOnlyNamesThatItCouldCall(t *testing.T) {
	t.Parallel()
	playOnce(t, strict, func(s *stage) {
		s.openTo(function.OwnPlayer)
		for prefix, may := range map[string]bool{"ann": false, "ann~": false, "bob/": false, "ann~/": true, "ann~/bag/": true} {
			err := s.command(s.c, func(n *node.Node, done func(*call.Error)) {
				n.Mint("kv", prefix, 1, call.Caller{Kind: call.Player, ID: "ann~"}, func(_ []string, err *call.Error) { done(err) })
			})
			if may != (err == nil) {
				s.failf("the prefix %q got %v", prefix, err)
			}
		}
	})
}
