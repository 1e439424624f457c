package stage

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/knownbug"
	"tagalong/internal/member"
	"tagalong/internal/node"
	"tagalong/internal/node/state"
	"tagalong/internal/service"
	"tagalong/internal/tools/sim"
)

// Aside is a causal group that the checker doesn't judge, so that a story may delete it or turn it back.
type Aside struct {
	*Stage
	call.Group
}

// AsideAt makes one at the stage's owner, with a count of 1 and a site at each of some machines.
func (s *Stage) AsideAt(sites ...*sim.Machine) Aside {
	g := Aside{s, Named("kv", "aside")}
	s.Demand("create", func(at *node.Node, done func(*call.Error)) { at.Create(g.Group, call.Causal, done) })
	g.Settle()
	g.Add(s.Owner)
	g.Settle(sites...)
	return g
}

// Settle voters the group as the stage's own, and opens sites.
func (g Aside) Settle(sites ...*sim.Machine) {
	s := g.Stage
	s.Await(sim.ProgressWithin, func() string {
		s.Voter(&sim.TrackedGroup{Group: g.Group}, s.Owner, s.A, s.B)
		s.Pass(300 * ms)
		if info, _ := s.Inspect(s.Owner, &sim.TrackedGroup{Group: g.Group}); !slices.Equal(info.Replicas, []string{s.Owner.Name, s.A.Name, s.B.Name}) {
			return "the group doesn't move"
		}
		return ""
	})
	for _, m := range sites {
		s.Await(sim.ProgressWithin, func() string {
			if reply := s.CallAt(m, Invoking(g.Group, "count", `{"key":"n"}`, "")); reply.Node != m.Name {
				return "no site opens at " + m.Name
			}
			return ""
		})
	}
	s.Pass(time.Second)
}

// Add must be saved, and gives the node that ran it.
func (g Aside) Add(at *sim.Machine) (ranAt string) { return g.addBy("add", at) }

func (g Aside) addBy(method string, at *sim.Machine) (ranAt string) {
	reply := g.CallAt(at, Invoking(g.Group, method, `{"key":"n","n":1}`, ""))
	if reply.Err != nil || reply.Saved != call.SavedYes {
		g.Failf("an add at %s gives %v, saved=%d", at.Name, reply.Err, reply.Saved)
	}
	return reply.Node
}

func (g Aside) MustCount(want int) {
	g.Pass(5 * time.Second)
	g.Expect(g.Owner.Name, Invoking(g.Group, "count", `{"key":"n"}`, ""), fmt.Sprintf(`{"count":%d}`, want))
}

func (g Aside) Export() *state.Archive {
	var data []byte
	err := g.Command(g.Owner, func(at *node.Node, done func(*call.Error)) {
		at.Export(g.Group, func(part []byte, err *call.Error) { data = part; done(err) })
	})
	archive, _ := state.ParseArchive(data)
	if archive == nil {
		g.Failf("the export fails: %v", err)
	}
	return archive
}

func (g Aside) Restore(archive *state.Archive) *call.Error {
	return g.Command(g.Owner, func(at *node.Node, done func(*call.Error)) { at.Import(g.Group, archive.Bytes(), done) })
}

func (g Aside) Delete() *call.Error {
	return g.Command(g.Owner, func(at *node.Node, done func(*call.Error)) { at.Delete(g.Group, done) })
}

func (s *Stage) MustWork(err *call.Error) {
	if err != nil {
		s.Failf("the command fails: %v", err)
	}
}

// CallWith makes a call in a session.
func (g Aside) CallWith(session string, at *sim.Machine, method, argument, id string) call.Reply {
	req := Invoking(g.Group, method, argument, id)
	req.Session = session
	return g.CallAt(at, req)
}

func Refused(what string, reply call.Reply) error {
	if reply.Err != nil {
		return fmt.Errorf("%s gives %w", what, reply.Err)
	}
	return nil
}

func (s *Stage) Counting(method string, n int64, lasts time.Duration) *sim.Request {
	return &sim.Request{TrackedGroup: s.G, ID: s.TimedID(0), Method: method, Arg: sim.Argument{Key: sim.PotKey, N: n, Lat: lasts.Milliseconds(), Tag: s.Unique()}}
}

const Gift = `{"key":"gift","n":1}`

// OpenFar makes some sites of a group far.
func (s *Stage) OpenFar(g call.Group, sites ...*sim.Machine) {
	s.Unmarked = false
	s.SlowRadio()
	s.Pass(5 * time.Second)
	for _, m := range sites {
		s.MustWork(s.CallAt(m, Invoking(g, "jot", `{"key":"jotted"}`, "")).Err)
	}
	s.Pass(time.Second)
}

// FarAt is asideAt with far sites.
func (s *Stage) FarAt(sites ...*sim.Machine) Aside {
	g := s.AsideAt(sites...)
	s.OpenFar(g.Group, sites...)
	return g
}

const SpendOne, CountN = `{"key":"n","n":1}`, `{"key":"n"}`

// AsideCalledAt is asideAt with no site at the owner, whose renewals would confirm it.
func (s *Stage) AsideCalledAt(entry *sim.Machine) Aside {
	g := Aside{s, Named("kv", "aside")}
	s.Demand("create", func(at *node.Node, done func(*call.Error)) { at.Create(g.Group, call.Causal, done) })
	g.Settle()
	g.Add(entry)
	s.Pass(time.Second)
	return g
}

// DeposeQuietly has a take the group and run a write, and then forget that the owner has yet to hear of that.
func (g Aside) DeposeQuietly(write func()) {
	back := g.Isolate(g.Owner)
	g.Pass(time.Second)
	write()
	g.Pass(time.Second)
	g.A.Crash()
	back()
	g.A.Start()
}

func Putting(key, value string) string { return `{"key":"` + key + `","value":"` + value + `"}` }

// Abroad moves the group to the regionals, from where an edge's call takes a short cut.
func (g Aside) Abroad() (owner *sim.Machine) {
	owner = g.ByName["r1"]
	g.Voter(&sim.TrackedGroup{Group: g.Group}, owner, g.ByName["r2"], g.B)
	g.Pass(6 * time.Second)
	return owner
}

// CutPower stops some machines together, and starts every one that is down a while later.
func (s *Stage) CutPower(machines []*sim.Machine, outage time.Duration) {
	for _, m := range machines {
		m.CrashKeeping(0)
	}
	s.Pass(outage)
	for _, m := range s.Machines {
		m.Start()
	}
}

// KeepsItsTime demands that a strict group's time doesn't go back over a fault.
func (s *Stage) KeepsItsTime(a Auction, fault func()) {
	before := a.Call(s.Owner, "now", sim.Argument{})
	fault()
	if after := a.Call(s.Owner, "now", sim.Argument{}); after.Now < before.Now {
		s.Failf("the time has gone back by %d ms", before.Now-after.Now)
	}
}

// Shows plays a story whose check is expected to fail.
func Shows(t *testing.T, name string, play func(*Stage) error) { ShowsAt(t, Causal, name, play) }

func ShowsAt(t *testing.T, kind sim.GroupKind, name string, play func(*Stage) error) {
	knownbug.Shows(t, name, func() (broken error) {
		if failure := (Story{Kind: kind, Play: func(s *Stage) { broken = play(s) }}).Take(1); failure != "" {
			t.Fatal(failure)
		}
		return broken
	})
}

// SettleApart founds a cluster, with a group on nodes that the root can spare.
func (s *Stage) SettleApart() {
	s.Found()
	s.G = s.AddGroup("kv", call.Strict)
	s.Owner, s.A, s.B, s.C, s.D = s.ByName["e4"], s.ByName["e3"], s.ByName["r4"], s.ByName["e1"], s.ByName["e2"]
	s.MustWriteAt(s.Owner, sim.ProgressWithin)
	s.SettleOn(s.Owner, s.A, s.B)
	s.Pass(2 * time.Second)
}

// MustGiveUp demands that the group is named as lost, and holds up neither repairs nor a drain.
func (s *Stage) MustGiveUp(drained *sim.Machine) {
	s.Pass(sim.RepairWithin)
	named := false
	for _, m := range s.Machines {
		if m.Process == nil {
			continue
		}
		status := Status(m)
		if status.UnderStrength > 0 {
			s.Failf("%s goes on repairing: %+v", m.Name, status)
		}
		named = named || slices.Contains(status.SomeStranded, s.G.String())
	}
	if !named {
		s.Failf("the group isn't named as lost")
	}
	s.SetStanding(member.Draining, drained)
	s.Await(sim.RepairWithin, func() string {
		if status := Status(drained); status.Voters != 1 || status.Remnants != 1 || status.UnderStrength > 0 {
			return drained.Name + " doesn't say what it can't hand over"
		}
		return ""
	})
}

// AtTwoSites plays a story in which c and d are sites of a causal group, at a random moment of their periods.
func AtTwoSites(t *testing.T, play func(*Stage)) {
	t.Helper()
	Story{Kind: Causal, Play: func(s *Stage) {
		s.UseCopy(s.C)
		s.UseCopy(s.D)
		s.Pass(time.Second + s.UpTo(time.Second))
		play(s)
	}}.TakeAll(t)
}

func (s *Stage) Syncs() (n uint64) {
	for _, m := range s.Machines {
		n += Status(m).Counters.Syncs
	}
	return n
}

const LargeGroupBytes = 160 << 10

// Enlarge makes the group one whose snapshot takes several pieces, and lets every replica catch up.
func (s *Stage) Enlarge() {
	const writes = 8
	for range writes {
		write := s.Put()
		write.Arg.Value = new(strings.Repeat("x", LargeGroupBytes/writes))
		s.Stranger().Must(write, s.Owner, time.Second)
		s.Pass(time.Second)
	}
	s.Pass(10 * time.Second)
}

// KeepWriting writes at a site for a while, and doesn't wait.
func (s *Stage) KeepWriting(site *sim.Machine, d time.Duration) {
	for at := time.Duration(0); at < d; at += 50 * ms {
		s.After(at, func() { s.Begin(site, s.Put()) })
	}
}

// Snapshots counts those of the enlarged group that the nodes have sent.
func (s *Stage) Snapshots() int {
	var bytes uint64
	for _, m := range s.Machines {
		bytes += Status(m).Counters.BytesCopied
	}
	return int(bytes / LargeGroupBytes)
}

// Copied sums the nodes' snapshots of one cause.
func (s *Stage) Copied(cause string) (sum service.Copied) {
	for _, m := range s.Machines {
		own := Status(m).Snapshots[cause]
		sum.Count, sum.Bytes = sum.Count+own.Count, sum.Bytes+own.Bytes
	}
	return sum
}
