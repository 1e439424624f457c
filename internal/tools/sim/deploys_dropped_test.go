package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"tagalong/internal/call"
)

// undoPostponedHook leaves a wall of the old form with a count of 2, under a rollback of a hook that was postponed and dropped.
func (s *stage) undoPostponedHook() (g aside, back func()) {
	g = s.oldWallAt(s.c)
	back = g.postponeWall("moving wall")
	s.deployWall("new wall", 1)
	early := s.chance(0.3)
	if early {
		g.add(s.owner)
	}
	if s.deployWall("old wall", 1); !early {
		g.add(s.owner)
	}
	g.mustCount(2)
	return g, back
}

// readBeyondHook has a hook come and go, while a wall with a count of 1 is only read, at a site that is cut off.
func (s *stage) readBeyondHook(localWrites bool, cutFor time.Duration) (g aside, back func()) {
	s.deployWallWith("old wall", 1, localWrites)
	g = aside{s, named("wall", "park")}
	g.add(s.owner)
	g.settle(s.c, s.d)
	back = s.isolate(s.c)
	s.pass(cutFor)
	s.deployWallWith("moving wall", 1, localWrites)
	g.mustRun(s.c, "count", `{}`, 1, s.c)
	s.deployWallWith("new wall", 1, localWrites)
	return g, back
}

// writeBeyondHook has a cut-off site add to a wall with a count of 1, under a hook.
func (s *stage) writeBeyondHook(export string) (g aside, back func()) {
	g = s.oldWallAt(s.c)
	back = s.isolate(s.c)
	s.pass(6 * time.Second)
	s.deployWall(export, 1)
	s.pass(2 * time.Second)
	g.mustRun(s.c, "add", `{}`, 1, s.c)
	s.pass(2 * time.Second)
	return g, back
}

func writeBeyondGoodHook(s *stage) {
	g, back := s.writeBeyondHook("moving wall")
	s.deployWall("new wall", 1)
	back()
	g.mustEndNew(2, 3)
}

// wallBeyondCut gives a wall of any level with a count of 1, whose owner is cut off with its quorum.
func (s *stage) wallBeyondCut() (g aside, deploy func(export string, release int), back func()) {
	level := pick(s.rand, call.Strict, call.Bounded, call.Causal)
	deploy = func(export string, release int) {
		manifest := functions[export].manifest()
		manifest.Level, manifest.LocalWrites = level, false
		s.deployWallAs(export, release, manifest)
	}
	deploy("old wall", 1)
	g = aside{s, named("wall", "park")}
	g.add(s.owner)
	g.settle()
	back = s.isolate(s.owner, s.a)
	s.pass(pick(s.rand, 0, 6*time.Second))
	return g, deploy, back
}

// writeAround has a cut-off site add to a wall before some deploys, or else after them.
func (s *stage) writeAround(before bool, deploys func()) aside {
	g := s.oldWallAt(s.c)
	back := s.isolate(s.c)
	if s.pass(6 * time.Second); before {
		g.mustRun(s.c, "add", `{}`, 1, s.c)
	}
	s.pass(2 * time.Second)
	deploys()
	if s.pass(2 * time.Second); !before {
		g.mustRun(s.c, "add", `{}`, 1, s.c)
	}
	if s.chance(0.3) {
		s.restart(s.c)
	}
	back()
	return g
}

// mustEndNew wants a count from the given version, which has the new form.
func (g aside) mustEndNew(count int, version uint64) {
	g.pass(10 * time.Second)
	g.mustRun(g.owner, "count", `{}`, version, nil)
	g.mustCount(count)
}

var _ = deploysStories.tell(

	story{"a bad hook comes and goes with no call, while a site is out", causal, func(s *stage) {
		g := s.oldWallAt(s.c)
		back := s.isolate(s.c)
		s.pass(pick(s.rand, 0, 6*time.Second))
		s.deployWall(pick(s.rand, "moving wall", "failing wall"), 1)
		if s.deployWall("old wall", 2); s.chance(0.5) {
			g.mustRun(s.owner, "count", `{}`, 1, nil)
		}
		g.mustRun(s.owner, "add", `{}`, 3, nil)
		back()
		g.mustEndNew(2, 3)
	}, nil},

	story{"a bad hook comes and goes between two reads at a cut-off site", causal, func(s *stage) {
		g := s.oldWallAt(s.c)
		back := s.isolate(s.c)
		s.pass(6 * time.Second)
		g.mustRun(s.c, "count", `{}`, 1, s.c)
		s.pass(2 * time.Second)
		s.deployWall(pick(s.rand, "moving wall", "failing wall"), 1)
		s.deployWall("old wall", 2)
		s.pass(2 * time.Second)
		g.mustRun(s.c, "count", `{}`, 1, s.c)
		back()
		g.mustEndNew(1, 3)
	}, nil},

	story{"a bad hook comes and goes between two calls at a cut-off owner", causal, func(s *stage) {
		g, deploy, back := s.wallBeyondCut()
		g.add(s.owner)
		s.pass(2 * time.Second)
		deploy("moving wall", 1)
		deploy("old wall", 2)
		s.pass(2 * time.Second)
		g.add(s.owner)
		back()
		g.mustEndNew(3, 3)
	}, nil},

	story{"a site hears of a bad hook, is cut off, and is read only once that has been dropped", causal, func(s *stage) {
		g := s.oldWallAt(s.c)
		s.deployWall("moving wall", 1)
		s.pass(time.Second)
		back := s.isolate(s.c)
		s.deployWall("old wall", 2)
		s.pass(6 * time.Second)
		g.mustRun(s.c, "count", `{}`, 1, s.c)
		s.pass(2 * time.Second)
		back()
		g.mustEndNew(1, 3)
	}, nil},

	story{"a group that has skipped a bad hook is saved while a good one is postponed", causal, func(s *stage) {
		g := s.oldWallAt(s.c)
		s.deployWall("failing wall", 1)
		s.deployWall("old wall", 2)
		back := g.postponeWall("moving wall")
		archive := g.export()
		back()
		g.mustEndNew(1, 4)
		s.mustWork(g.restore(archive))
		g.mustEndNew(1, 4)
	}, nil},

	story{"a cut-off site is read under a bad hook, which is dropped", causal, func(s *stage) {
		g := s.oldWallAt(s.c)
		back := s.isolate(s.c)
		s.deployWall(pick(s.rand, "moving wall", "failing wall"), 1)
		g.mustRun(s.c, "count", `{}`, 1, s.c)
		s.deployWall("old wall", 2)
		back()
		g.mustEndNew(1, 3)
	}, nil},

	story{"a cut-off owner is read under a bad hook, which is dropped", causal, func(s *stage) {
		g, deploy, back := s.wallBeyondCut()
		deploy(pick(s.rand, "moving wall", "failing wall"), 1)
		g.mustRun(s.owner, "count", `{}`, 1, nil)
		deploy("old wall", 2)
		back()
		g.mustEndNew(1, 3)
	}, nil},

	story{"a group is imported from before a dropped hook, and a bad one that was mended", causal, func(s *stage) {
		g := s.oldWallAt()
		archive := g.export()
		for _, export := range []string{"moving wall", "new wall", "failing wall", "growing wall"} {
			s.deployWall(export, 1)
		}
		archive.Migrate = true
		s.mustWork(g.restore(archive))
		again := g.export()
		g.mustEndNew(101, 5)
		again.Migrate = true
		s.mustWork(g.restore(again))
		g.mustEndNew(101, 5)
	}, nil},

	story{"a group that owed a good hook is imported after a bad one has been dropped", causal, func(s *stage) {
		g := s.oldWallAt(s.c)
		back := g.postponeWall("moving wall")
		archive := g.export()
		back()
		g.mustEndNew(1, 2)
		s.deployWall("failing wall", 1)
		s.deployWall("failing wall", 2)
		s.deployWall("new wall", 1)
		archive.Keep = true
		s.mustWork(g.restore(archive))
		g.mustEndNew(1, 5)
	}, nil},

	story{"a failing hook is deployed amid a site's reads, and dropped", causal, func(s *stage) {
		g := s.oldWallAt(s.c)
		for i := range 400 {
			s.after(time.Duration(i)*5*ms, func() { s.send(s.c, invoking(g.Group, "count", `{}`, ""), func(call.Reply) {}) })
		}
		s.deployWall("failing wall", 1)
		s.pass(8 * time.Second)
		s.deployWall("old wall", 2)
		g.mustRun(s.owner, "count", `{}`, 3, nil)
	}, nil},

	story{"a hook comes and goes just after a group's last reads, beside its idle sites", causal, func(s *stage) {
		g := s.oldWallAt(s.c, s.d)
		g.mustRun(s.c, "count", `{}`, 1, s.c)
		s.deployWall("growing wall", 1)
		s.deployWall("new wall", 1)
		g.mustRun(s.owner, "add", `{}`, 3, nil)
		g.mustEndNew(1, 3)
	}, nil},
)

func TestAReadAtACutOffSiteOwesItsHook(t *testing.T) {
	t.Parallel()
	shows(t, "call-at-cut-off-site-owes-no-migration", func(s *stage) error {
		g, back := s.readBeyondHook(s.chance(0.5), pick(s.rand, 0, 6*time.Second))
		s.pass(pick(s.rand, 0, 10*time.Second))
		back()
		return g.endsWith(1)
	})
}

func TestAReadAtACutOffSiteOutlastsARestart(t *testing.T) {
	t.Parallel()
	shows(t, "call-at-cut-off-site-owes-no-migration", func(s *stage) error {
		g, back := s.readBeyondHook(s.chance(0.5), 6*time.Second)
		s.pass(2 * time.Second)
		s.restart(s.c)
		back()
		return g.endsWith(1)
	})
}

func TestAReadAtACutOffSiteOutlastsAReadAtTheOwner(t *testing.T) {
	t.Parallel()
	shows(t, "call-at-cut-off-site-owes-no-migration", func(s *stage) error {
		g, back := s.readBeyondHook(true, 0)
		g.mustRun(s.owner, "count", `{}`, 1, nil)
		back()
		return g.endsWith(1)
	})
}

func TestAReadAtACutOffSiteOutlastsAFewLaterOnes(t *testing.T) {
	t.Parallel()
	shows(t, "call-at-cut-off-site-owes-no-migration", func(s *stage) error {
		g, back := s.readBeyondHook(s.chance(0.5), 6*time.Second)
		for range 3 {
			s.pass(2 * time.Second)
			g.mustRun(s.c, "count", `{}`, 1, s.c)
		}
		if s.pass(2 * time.Second); s.chance(0.5) {
			s.restart(s.c)
		}
		back()
		return g.endsWith(1)
	})
}

func TestAReadAtACutOffOwnerOwesItsHook(t *testing.T) {
	t.Parallel()
	shows(t, "call-at-cut-off-site-owes-no-migration", func(s *stage) error {
		g, deploy, back := s.wallBeyondCut()
		deploy("moving wall", 1)
		g.mustRun(s.owner, "count", `{}`, 1, nil)
		deploy("new wall", 1)
		if s.pass(pick(s.rand, 2*time.Second, 30*time.Second)); s.chance(0.5) {
			s.restart(s.owner)
		}
		back()
		return g.endsWith(1)
	})
}

func TestAWriteAtACutOffOwnerOwesItsHook(t *testing.T) {
	t.Parallel()
	shows(t, "call-at-cut-off-site-owes-no-migration", func(s *stage) error {
		g, deploy, back := s.wallBeyondCut()
		deploy("moving wall", 1)
		g.add(s.owner)
		next, count := "new wall", 302
		if s.chance(0.5) {
			next, count = "growing wall", 402
		}
		deploy(next, 1)
		back()
		for range 300 {
			g.add(s.owner)
		}
		return g.endsWith(count)
	})
}

func TestAReadAtACutOffSiteOwesItsHookAndNoEarlierOne(t *testing.T) {
	t.Parallel()
	shows(t, "call-at-cut-off-site-owes-no-migration", func(s *stage) error {
		g := s.oldWallAt(s.c)
		back := s.isolate(s.c)
		s.deployWall("failing wall", 1)
		s.deployWall("old wall", 2)
		s.pass(2 * time.Second)
		s.deployWall("moving wall", 1)
		g.mustRun(s.c, "count", `{}`, 1, s.c)
		s.deployWall("new wall", 1)
		back()
		return g.endsWith(1)
	})
}

func TestAReadAtASiteThatIsBackBeforeTheDropOwesItsHook(t *testing.T) {
	t.Parallel()
	shows(t, "call-at-cut-off-site-owes-no-migration", func(s *stage) error {
		g := s.oldWallAt(s.c, s.d)
		back := s.isolate(s.c)
		s.deployWall("moving wall", 1)
		g.mustRun(s.c, "count", `{}`, 1, s.c)
		back()
		s.pass(s.upTo(8 * time.Second))
		s.deployWall("new wall", 1)
		return g.endsWith(1)
	})
}

func TestADroppedHookThatFailsStopsNoGroupWhenASiteReturns(t *testing.T) {
	t.Parallel()
	shows(t, "late-write-revives-failing-hook", func(s *stage) error {
		g, back := s.writeBeyondHook("failing wall")
		s.deployWall("old wall", 2)
		g.mustCount(1)
		back()
		defer s.deployWall("moving wall", 1)
		return g.endsWith(2)
	})
}

func TestAReadAtACutOffSiteOutlastsALaterWrite(t *testing.T) {
	t.Parallel()
	shows(t, "call-at-cut-off-site-owes-no-migration", func(s *stage) error {
		g, back := s.readBeyondHook(s.chance(0.5), 0)
		g.add(s.owner)
		back()
		return g.endsWith(2)
	})
}

func TestAWriteAtACutOffSiteOwesItsHookAfterALaterWrite(t *testing.T) {
	t.Parallel()
	shows(t, "call-at-cut-off-site-owes-no-migration", func(s *stage) error {
		g := s.oldWallAt(s.c)
		back := s.isolate(s.c)
		s.pass(6 * time.Second)
		s.deployWall("moving wall", 1)
		g.mustRun(s.c, "add", `{}`, 1, s.c)
		s.deployWall("new wall", 1)
		g.add(s.owner)
		back()
		return g.endsWith(3)
	})
}

func TestAReadAtACutOffSiteOutlastsManyLaterOnes(t *testing.T) {
	t.Parallel()
	shows(t, "call-at-cut-off-site-owes-no-migration", func(s *stage) error {
		g, back := s.readBeyondHook(true, 0)
		for range 130 {
			s.pass(1100 * ms)
			g.mustRun(s.c, "count", `{}`, 1, s.c)
		}
		back()
		return g.endsWith(1)
	})
}

func (g aside) endsWith(count int) error {
	g.pass(10 * time.Second)
	if got := g.callAt(g.owner, invoking(g.Group, "count", `{}`, "")).Result; !strings.Contains(string(got), fmt.Sprint(`"count":`, count)) {
		return fmt.Errorf("the new code finds %s", got)
	}
	return nil
}
