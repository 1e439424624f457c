package watches

import (
	"time"

	"tagalong/internal/call"
	"tagalong/internal/node"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
	"tagalong/internal/wire"
)

var _ = Stories.Tell(
	atClub("a player changes cell and then goes to the standby, and doesn't leave", func(s *stage.Stage, c *sim.Club, m *sim.Member) {
		m.GoTo(s.C)
		s.Pass(sim.LeavesWithin)
		s.C.Crash()
		s.Pass(time.Second)
		m.GoTo(s.D)
		c.WantAfter(sim.LeavesWithin)
	}),

	atClub("an attended group's owner dies while its player is at another entry", func(s *stage.Stage, c *sim.Club, m *sim.Member) {
		m.GoTo(s.C)
		s.Pass(sim.LeavesWithin)
		s.Owner.Crash()
		c.Admit(s.D)
		c.WantAfter(sim.LeavesWithin)
	}, "a new owner has heard of nobody"),

	atClub("an attended group's owner dies with its only player", func(s *stage.Stage, c *sim.Club, m *sim.Member) {
		s.Owner.Crash()
		m.GoTo(nil)
		c.WantAfter(sim.LeavesWithin)
	}, "only an owner minds attendance", "a seat outlives its leave"),

	atClub("all of an attended group's voters restart, and its player never comes back", func(s *stage.Stage, c *sim.Club, m *sim.Member) {
		m.GoTo(nil)
		for _, voter := range []*sim.Machine{s.Owner, s.A, s.B} {
			s.Restart(voter)
		}
		c.WantAfter(sim.LeavesWithin + 2*time.Second)
	}),

	atClub("an attended group's other voters are restarted, and then its owner dies with its only player", func(s *stage.Stage, c *sim.Club, m *sim.Member) {
		s.RestartCleanly(s.A)
		s.RestartCleanly(s.B)
		s.Pass(time.Second)
		s.Owner.Crash()
		m.GoTo(nil)
		c.WantAfter(sim.LeavesWithin)
	}, "a restart forgets the attended groups"),

	atClub("an attended group's owner dies late in one player's grace, and after another has come back", func(s *stage.Stage, c *sim.Club, m *sim.Member) {
		other := c.Admit(s.C)
		s.Pass(time.Second)
		m.GoTo(nil)
		other.GoTo(nil)
		s.Pass(sim.ClubGrace - 3*time.Second)
		other.GoTo(s.D)
		s.Pass(time.Second)
		s.Owner.Crash()
		c.WantAfter(sim.LeavesWithin - sim.ClubGrace + 2*time.Second)
	}, "a takeover begins every grace again"),

	atClub("a player goes while her group moves every second", func(s *stage.Stage, c *sim.Club, m *sim.Member) {
		c.Admit(s.C)
		c.KeepMoving(s.Now+2*sim.LeavesWithin, time.Second)
		m.GoTo(nil)
		c.WantAfter(sim.LeavesWithin)
		s.Pass(sim.LeavesWithin)
	}, "a move begins every grace again"),

	atClub("every node is cut off for about the grace, and no player leaves", func(s *stage.Stage, c *sim.Club, m *sim.Member) {
		m.GoTo(s.C)
		s.Pass(1900 * ms)
		lift := s.Drop(stage.Anyone, stage.Anyone)
		s.Pass(sim.ClubGrace + s.UpTo(3*time.Second))
		lift()
		c.WantAfter(sim.LeavesWithin)
	}, "players are missed while their group can't be watched"),

	atClub("a roll is held back until its player has left", func(s *stage.Stage, c *sim.Club, m *sim.Member) {
		m.GoTo(s.C)
		s.Pass(time.Second)
		deliver := s.Hold(s.C, stage.Anyone, wire.Call)
		s.Pass(1050 * ms)
		m.GoTo(nil)
		c.Avoid(s.C) // whose calls are all held
		c.WantAfter(sim.LeavesWithin)
		c.Avoid(nil)
		deliver()
		c.WantAfter(time.Second)
	}, "a stale roll brings its players back"),

	atClub("a leave fails until a deploy mends it", func(s *stage.Stage, c *sim.Club, m *sim.Member) {
		c.Deploy(sim.BrokenClub)
		m.GoTo(nil)
		s.Pass(time.Minute)
		if in, _, _ := c.Read(); len(in) != 1 {
			s.Failf("a leave that has failed has had an effect")
		}
		c.Deploy("next club")
		c.WantAfter(2 * time.Second)
	}),

	stage.Story{Name: "a restore brings back a player who has left, and lacks one who is here", Kind: stage.Strict, Play: func(s *stage.Stage) {
		c, m := openClub(s)
		archive := s.Saved(c.Group)
		m.GoTo(nil)
		c.Admit(s.C)
		c.WantAfter(sim.LeavesWithin)
		s.Demand("import", func(at *node.Node, done func(*call.Error)) { at.Import(c.Group, archive, done) })
		c.WantAfter(sim.LeavesWithin)
		c.Close()
	}},

	stage.Story{Name: "a deploy ends a function's attendance, and its groups sleep", Kind: stage.Strict, Play: func(s *stage.Stage) {
		c, _ := openClub(s)
		c.Deploy(sim.CarelessClub)
		c.AwaitSleep()
	}},

	stage.Story{Name: "an attended group is deleted", Kind: stage.Strict, Play: func(s *stage.Stage) {
		c, m := openClub(s)
		s.Demand("delete", func(at *node.Node, done func(*call.Error)) { at.Delete(c.Group, done) })
		c.AwaitSleep()
		m.GoTo(nil)
	}},
)

// openClub gives a club on the stage's voters, whose one member has joined at its owner.
func openClub(s *stage.Stage) (*sim.Club, *sim.Member) {
	c := s.OpenClub(call.Strict)
	m := c.Admit(s.Owner)
	c.WantAfter(time.Second)
	usual := s.G
	s.G = c.TrackedGroup
	s.SettleOn(s.Owner, s.A, s.B)
	s.G = usual
	return c, m
}

func atClub(name string, play func(*stage.Stage, *sim.Club, *sim.Member), catches ...string) stage.Story {
	return stage.Story{Name: name, Kind: stage.Strict, Catches: catches, Play: func(s *stage.Stage) {
		c, m := openClub(s)
		play(s, c, m)
		s.Heal()
		s.Await(sim.RepairWithin, s.Weakness)
		c.Justify(0)
		c.Close()
	}}
}
