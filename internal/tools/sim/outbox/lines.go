package outbox

import (
	"fmt"
	"net/http"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/node"
	"tagalong/internal/outbound"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

// crowdAt makes groups that one node owns.
func crowdAt(s *stage.Stage, function string, at *sim.Machine, size int) (crowd []call.Group) {
	for i := range size {
		g := call.Group{Function: function, Name: fmt.Sprint("crowd", i)}
		s.Demand("create", func(n *node.Node, done func(*call.Error)) { n.Create(g, call.Strict, done) })
		s.Demand("move", func(n *node.Node, done func(*call.Error)) { n.Move(g, at.Name, done) })
		crowd = append(crowd, g)
	}
	return crowd
}

// slowCharge plays a service that answers a repeat with 409 while the first attempt runs.
func slowCharge(s *stage.Stage, takes time.Duration) {
	ends := map[string]time.Duration{}
	s.Service = func(r *outbound.Request) (outbound.Response, time.Duration) {
		end, repeat := ends[r.Key]
		switch {
		case r.Path == "/spent" || repeat && s.Now < end:
			return outbound.Response{Status: http.StatusConflict}, ms
		case repeat:
			return outbound.Response{Status: http.StatusOK}, ms
		}
		if ends[r.Key] = s.Now + takes; takes > outbound.Timeout {
			return outbound.Response{Failure: "no answer", TimedOut: true}, outbound.Timeout
		}
		return outbound.Response{Status: http.StatusOK}, takes
	}
}

var _ = Stories.Tell(
	stage.Story{Name: "a service refuses the repeat of a request that it still works on", Kind: stage.Posting, Play: atMoodyStore(func(s *moodyStore) {
		slowCharge(s.Stage, 13*time.Second)
		s.try("/spent", 1, 0)
		s.awaitStatus(http.StatusConflict, 1, 2*time.Second)
		s.try("/", 1, 0)
		s.awaitStatus(http.StatusOK, 1, 20*time.Second)
	}), Catches: []string{"a conflict with an earlier attempt ends a request"}},

	stage.Story{Name: "a request is repeated after its owner or its regional has failed", Kind: stage.Posting, Play: atMoodyStore(func(s *moodyStore) {
		slowCharge(s.Stage, 6*time.Second)
		for i, name := range []string{"r1", "r2", "r3", s.Owner.Name} {
			s.try("/", 1, 0)
			s.Pass(500 * ms)
			s.ByName[name].Crash()
			s.Pass(2 * time.Second)
			s.ByName[name].Start()
			s.awaitStatus(http.StatusOK, int64(i+1), 30*time.Second)
		}
	})},

	stage.Story{Name: "a conflict that outlasts any attempt ends a request", Kind: stage.Posting, Play: atMoodyStore(func(s *moodyStore) {
		s.try("/fail", 1, 0)
		s.Pass(time.Second)
		s.Service = func(*outbound.Request) (outbound.Response, time.Duration) {
			return outbound.Response{Status: http.StatusConflict}, ms
		}
		s.Pass(2 * time.Minute)
		s.awaitStatus(http.StatusConflict, 1, 30*time.Second)
	})},

	stage.Story{Name: "a request is signed by a regional whose date is wrong", Kind: stage.Posting, Play: atMoodyStore(func(s *moodyStore) {
		for i, regional := range s.AllOf(member.Regional) {
			s.SetClock(regional, -2*time.Hour)
			s.Pass(time.Second)
			s.try("/", 1, 0)
			if s.awaitStatus(http.StatusOK, int64(i+1), 3*time.Second); sim.Epoch.Add(s.Now).Sub(s.SignedAt).Abs() > time.Minute {
				s.Failf("the request is dated %v", s.SignedAt)
			}
			s.SetClock(regional, 0)
			s.Pass(time.Second)
		}
	})},

	stage.Story{Name: "hundreds of retries that hang leave room for their group's new request", Kind: stage.Posting, Play: atMoodyStore(func(s *moodyStore) {
		s.try("/once", 400, 0)
		s.Pass(15 * time.Second)
		s.try("/", 1, 0)
		s.awaitStatus(http.StatusOK, 1, 3*time.Second)
		s.mended = true
		s.awaitStatus(http.StatusOK, 401, time.Minute)
	})},

	stage.Story{Name: "many groups' retries that hang leave room for another group's request", Kind: stage.Posting, Play: atMoodyStore(func(s *moodyStore) {
		for _, g := range crowdAt(s.Stage, s.G.Function, s.Owner, 40) {
			s.Write(g, "try", sim.Argument{Key: "/once", N: 8})
		}
		s.Pass(3 * time.Second)
		s.try("/", 10, 2*time.Second)
		s.awaitStatus(http.StatusOK, 10, 3*time.Second)
		s.mended = true
		s.Pass(2 * outbound.Timeout)
	}), Catches: []string{"retries take all of a node's places"}},

	stage.Story{Name: "groups whose messages wait cost little, and send once they can", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.Demand("deploy", sim.Deployment("news", 0))
		crowd, listener := crowdAt(s, "news", s.Owner, 40), call.Group{Function: "news", Name: "listener"}
		s.Write(listener, "tell", sim.Argument{})
		s.Pass(time.Second)
		s.Demand("hold", func(n *node.Node, done func(*call.Error)) { n.HoldMessages(listener, time.Minute, done) })
		for _, g := range crowd {
			s.Write(g, "tell", sim.Argument{})
		}
		writes := func() (sum uint64) {
			for _, g := range crowd {
				sum += s.Owner.Disk.VoterOf(g).Header.Position.Seq
			}
			return sum
		}
		s.Pass(20 * time.Second)
		before := writes()
		if s.Pass(30 * time.Second); writes()-before > 2*uint64(len(crowd)) {
			s.Failf("%d waiting groups have made %d writes in 30 s", len(crowd), writes()-before)
		}
		s.Demand("release", func(n *node.Node, done func(*call.Error)) { n.HoldMessages(listener, 0, done) })
		if !s.Within(sim.ProgressWithin, func() bool { return s.Stats["news heard"] > int64(len(crowd)) }) {
			s.Failf("%d of their messages have run", s.Stats["news heard"]-1)
		}
	}},

	stage.Story{Name: "groups that join a long line write nothing more, are counted, and send though their owner stops", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.Demand("deploy", sim.Deployment("news", 0))
		crowd, listener := crowdAt(s, "news", s.Owner, 40), call.Group{Function: "news", Name: "listener"}
		early, late := crowd[:20], crowd[20:]
		s.Write(listener, "tell", sim.Argument{})
		s.Pass(time.Second)
		s.Demand("hold", func(n *node.Node, done func(*call.Error)) { n.HoldMessages(listener, time.Minute, done) })
		tell := func(groups []call.Group) {
			for _, g := range groups {
				s.MustWork(s.CallAt(s.Owner, stage.Invoking(g, "tell", "{}", "")).Err)
			}
		}
		writes := func() (sum uint64) {
			for _, g := range late {
				sum += s.Owner.Disk.VoterOf(g).Header.Position.Seq
			}
			return sum
		}
		tell(early)
		s.Pass(20 * time.Second)
		tell(late)
		s.Pass(500 * ms)
		before := writes()
		if s.Pass(10 * time.Second); writes() > before {
			s.Failf("%d groups have made %d writes in line", len(late), writes()-before)
		}
		if backlog := stage.Status(s.Owner).Waiting; backlog == nil || backlog.Messages < int64(len(crowd)) {
			s.Failf("the backlog is %+v", backlog)
		}
		s.Demand("release", func(n *node.Node, done func(*call.Error)) { n.HoldMessages(listener, 0, done) })
		s.Owner.Crash()
		if !s.Within(40*time.Second, func() bool { return s.Stats["news heard"] > int64(len(crowd)) }) {
			s.Failf("%d of their messages have run", s.Stats["news heard"]-1)
		}
	}},
)
