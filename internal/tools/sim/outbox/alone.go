package outbox

import (
	"fmt"
	"slices"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/node"
	"tagalong/internal/node/state"
	"tagalong/internal/outbound"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

// moodyStore is a stage whose service does what a request's path says.
type moodyStore struct {
	*stage.Stage
	attempts map[string]int // by path
	mended   bool
}

func atMoodyStore(play func(*moodyStore)) func(*stage.Stage) {
	return func(on *stage.Stage) {
		s := &moodyStore{Stage: on, attempts: map[string]int{}}
		s.Service = func(r *outbound.Request) (outbound.Response, time.Duration) {
			switch s.attempts[r.Path]++; r.Path {
			case "/hang":
				if !s.mended {
					return outbound.Response{Failure: "no answer", TimedOut: true}, outbound.Timeout
				}
			case "/once": // and then it hangs
				if s.attempts[r.Key]++; s.attempts[r.Key] == 1 {
					return outbound.Response{Status: 500}, ms
				} else if !s.mended {
					return outbound.Response{Failure: "no answer", TimedOut: true}, outbound.Timeout
				}
			case "/fail":
				return outbound.Response{Status: 500}, ms
			case "/later":
				return outbound.Response{Status: 429, RetryAfter: time.Minute}, ms
			}
			return outbound.Response{Status: 200}, 100 * ms
		}
		openStore(on)
		play(s)
	}
}

func (s *moodyStore) try(path string, n int64, lifetime time.Duration) {
	s.Write(s.G.Group, "try", sim.Argument{Key: path, N: n, Limit: int(lifetime.Milliseconds())})
}

func (s *moodyStore) awaitStatus(status int, want int64, limit time.Duration) {
	s.Await(limit, func() string {
		if got := s.CountIn(s.G.Group, fmt.Sprint("status/", status)); got != want {
			return fmt.Sprintf("%d responses have the status %d, not %d", got, status, want)
		}
		return ""
	})
}

// mustBeOver demands that nothing more leaves, and nothing more is told.
func (s *moodyStore) mustBeOver(givenUp int64) {
	before := fmt.Sprint(s.attempts)
	s.Pass(outbound.Timeout + 2*time.Second)
	s.AwaitFailed(0)
	if s.awaitStatus(0, givenUp, time.Second); fmt.Sprint(s.attempts) != before {
		s.Failf("the attempts have gone from %s to %v", before, s.attempts)
	}
}

var _ = Stories.Tell(
	stage.Story{Name: "stuck requests hold up neither the others nor their group's end", Kind: stage.Posting, Play: atMoodyStore(func(s *moodyStore) {
		for _, path := range []string{"/hang", "/fail", "/later"} {
			s.try(path, 1, 0)
		}
		s.try("/", 100, 0)
		s.awaitStatus(200, 100, 4*time.Second)
		if s.attempts["/later"] != 1 || s.attempts["/"] != 100 {
			s.Failf("the attempts are %v", s.attempts)
		}
		s.Demand("delete", func(n *node.Node, done func(*call.Error)) { n.Delete(s.G.Group, done) })
		s.Groups = slices.DeleteFunc(s.Groups, func(g *sim.TrackedGroup) bool { return g == s.G })
		s.Pass(time.Second)
		before := fmt.Sprint(s.attempts)
		if s.Pass(2 * outbound.Timeout); fmt.Sprint(s.attempts) != before {
			s.Failf("since the delete the attempts have gone from %s to %v", before, s.attempts)
		}
	})},

	stage.Story{Name: "many requests that hang again and again leave room for a new one", Kind: stage.Posting, Play: atMoodyStore(func(s *moodyStore) {
		s.try("/hang", 2*state.MostAlone, 0)
		s.Pass(3*outbound.Timeout + 5*time.Second)
		s.try("/", 1, 2*time.Second)
		s.try("/", 1, 0)
		s.awaitStatus(200, 2, 3*time.Second)
		s.mended = true
		s.awaitStatus(200, 2+2*state.MostAlone, 2*outbound.Timeout)
	}), Catches: []string{"retries take all of an endpoint's places"}},

	stage.Story{Name: "a request is given up at its deadline, whatever it waits for", Kind: stage.Posting, Play: atMoodyStore(func(s *moodyStore) {
		s.try("/later", 1, time.Second)
		s.try("/fail", 1, time.Second)
		s.Pass(200 * ms)
		s.try("/hang", state.MostAlone, 2*time.Second)
		s.try("/hang", 50, time.Second) // these find no place
		s.awaitStatus(0, state.MostAlone+52, 3*time.Second)
		s.mustBeOver(state.MostAlone + 52)
	}), Catches: []string{"a request outlasts its deadline", "a retry is planned past its deadline", "a request is given up untold"}},

	stage.Story{Name: "deadlines pass amid moves and takeovers", Kind: stage.Posting, Play: atMoodyStore(func(s *moodyStore) {
		for range 6 {
			s.try(sim.Pick(s.Rand, "/hang", "/fail"), 3, sim.Between(s.Rand, 10*ms, 1500*ms))
			s.try("/", 3, 0)
			s.Pass(s.UpTo(400 * ms))
			end := unsettle(s.Stage, s.G)
			s.Pass(s.UpTo(1500 * ms))
			end()
		}
		s.awaitStatus(200, 18, 2*sim.ProgressWithin)
		s.awaitStatus(0, 18, sim.ProgressWithin)
		s.Pass(call.DefaultTimeout)
		s.mustBeOver(18)
	})},

	stage.Story{Name: "a deadline passes while a restore holds requests", Kind: stage.Posting, Play: atMoodyStore(func(s *moodyStore) {
		s.BeginRestore()
		s.Pass(time.Second)
		s.try("/", 1, 2*time.Second)
		s.try("/", 1, 0)
		s.awaitStatus(0, 1, 4*time.Second)
		nameStore(s.Stage, s.RaiseBarrier(1))
		if s.awaitStatus(200, 1, 3*time.Second); s.attempts["/"] != 1 {
			s.Failf("the attempts are %v", s.attempts)
		}
	})},
)
