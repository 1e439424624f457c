package stage

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"tagalong/internal/env"
	"tagalong/internal/knownbug"
	"tagalong/internal/member"
	"tagalong/internal/node"
	"tagalong/internal/service"
	"tagalong/internal/session"
	"tagalong/internal/tools/sim"
	"tagalong/internal/wire"
)

// No fix is possible for these. The journal has a proof for each, under the same name.

// MustShow plays a story whose check ends it with a failure that has the given words. Any other is one of its set-up.
func MustShow(t *testing.T, name, words string, s Story) {
	t.Helper()
	failure := s.Take(1)
	if failure != "" && !strings.Contains(failure, words) {
		t.Fatal(failure)
	}
	knownbug.Shows(t, name, func() error {
		if failure == "" {
			return nil
		}
		return errors.New(failure)
	})
}

const IsLost = "the write is lost"

func (s *Stage) MustHold(entry *sim.Machine, put *sim.Request) {
	if reply := s.ReplyTo(entry, s.Dump()); reply.Err == nil && !strings.Contains(string(reply.Result), `"`+put.Arg.Key+`":`) {
		s.Failf("%s: a read gives %s", IsLost, reply.Result)
	}
}

func (s Story) TakeAll(t *testing.T) {
	for seed := uint64(1); seed <= *Takes; seed++ {
		if failure := s.Take(seed); failure != "" {
			t.Fatalf("take %d: %s", seed, failure)
		}
	}
}

func Status(m *sim.Machine) service.Status { return sim.Ask(m.Process, (*node.Node).Status) }

// MustServe makes a write that needs no takeover, and says who must answer it.
func (s *Stage) MustServe(entry, owner *sim.Machine) {
	lift := s.Drop(Anyone, Anyone, wire.Prepare)
	defer lift()
	if reply := s.Stranger().Must(s.Put(), entry, time.Second); reply.Node != owner.Name {
		s.Failf("%s answered, not %s", reply.Node, owner.Name)
	}
}

func (s *Stage) MustAnswerWithin(limit time.Duration, entry *sim.Machine, r *sim.Request) {
	began := s.Now
	if s.Stranger().Must(r, entry, time.Second); s.Now-began > limit {
		s.Failf("%s at %s took %v", r.Method, entry.Name, s.Now-began)
	}
}

func (s *Stage) BootCleanly(m *sim.Machine) {
	s.StopCleanly(m)
	m.Watermark = env.Watermark{}
	m.Start()
}

// StopCleanly gives a copy of the stopped disk.
func (s *Stage) StopCleanly(m *sim.Machine) *sim.Disk {
	sim.Outcome(s.World, func(done func(bool)) { m.Stop(func() { done(true) }) })
	return m.Disk.AfterCrash(0)
}

func (s *Stage) RestartCleanly(m *sim.Machine) *sim.Disk {
	copied := s.StopCleanly(m)
	m.Start()
	s.Pass(500 * ms)
	return copied
}

func (s *Stage) PutBack(m *sim.Machine, copied *sim.Disk) {
	m.ReplaceDisk(copied.AfterCrash(0))
	m.Start()
	s.Pass(500 * ms)
}

func (s *Stage) MustWriteAt(entry *sim.Machine, limit time.Duration) {
	s.Stranger().Must(s.Put(), entry, limit)
}

// StandAndRead has a voter take over if it can.
func (s *Stage) StandAndRead(m *sim.Machine) {
	for range 3 {
		m.Campaign(s.G)
		s.Pass(500 * ms)
	}
	s.Do(m, s.Dump())
}

// WriteWithout commits a write on the owner and the voters that aren't named.
func (s *Stage) WriteWithout(voters ...*sim.Machine) {
	for _, m := range voters {
		s.Drop(Anyone, m, wire.Update)
	}
	s.Do(s.Owner, s.Put())
	s.Pass(200 * ms)
}

// LeaveOnly cuts some machines off from all others, and ends every other fault.
func (s *Stage) LeaveOnly(inside ...*sim.Machine) {
	ended := s.Undo
	s.Isolate(inside...)
	for _, undo := range ended {
		undo()
	}
}

// Remember makes crashes end only the process, from now on.
func (s *Stage) Remember() {
	s.KeepsMemory = true
	s.Pass(time.Second)
}

// Voters gives the nodes of a player's group, in their order of succession.
func (l *Loaded) Voters(p *Player) (voters []*sim.Machine) {
	token, err := session.Parse(p.Session)
	if err != nil {
		l.Failf("%v", err)
	}
	for _, id := range token.Route.Voters {
		voters = append(voters, l.Machines[slices.IndexFunc(l.Machines, func(m *sim.Machine) bool { return member.IDOf(m.Name) == id })])
	}
	return voters
}
