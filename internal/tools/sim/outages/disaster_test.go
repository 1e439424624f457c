package outages

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/node"
	"tagalong/internal/node/state"
	"tagalong/internal/tools/city"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

// disaster is a city at play in which two regionals are destroyed, two more lose power before those are replaced,
// and a metro is then cut off. Edges go out, and groups move among three and five voters, throughout.
type disaster struct {
	*sim.World
	destroyed, restarted []*sim.Machine
}

// Such faults may stop a group, but only in the two ways that the guarantees state. Empty disks must then mend all that can be,
// once the operator has given up a disk that lost groups need.
func TestRegionalsRestartWhileOthersAreGone(t *testing.T) {
	t.Parallel()
	for seed := *stage.FirstTake; seed < *stage.FirstTake+*stage.Takes/6; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			d := newDisaster(seed)
			if failure := d.Try(func() { d.strike(); t.Log(d.recover()) }); failure != "" {
				t.Fatal(failure)
			}
		})
	}
}

func newDisaster(seed uint64) *disaster {
	p := sim.Calm(sim.SmallCity(city.Far, 3, 12, 18, 1))
	p.MaxSteps, p.Reads, p.Roam, p.Pause = 1e8, 0.5, 0.1, 200*ms
	p.Length, p.Faults, p.FaultGap, p.FaultLength = 20*time.Second, []string{"move", "reseat", "reseat", "edge out"}, 100*ms, time.Second
	return &disaster{World: sim.NewWorld(p, rand.New(rand.NewPCG(seed, 3)), stage.TraceOf(seed))}
}

func edgeOut(n *sim.Nemesis, m *sim.Machine) func() {
	if m.Kind != member.Edge || n.Chance(0.7) {
		return nil
	}
	return sim.Faults[sim.Pick(n.Rand, "pause", "isolate")](n, m)
}

func (d *disaster) strike() {
	d.Found()
	for range 60 {
		c := d.Stranger()
		c.MustSave(c.Invent(d.AddGroup("inventory", call.Strict), true))
	}
	d.Nemesis.Begin(d.World)
	d.Nemesis.Kit = map[string]sim.Fault{"move": sim.Faults["move"], "reseat": sim.Faults["reseat"], "edge out": edgeOut}
	for range 20 {
		d.NewClient(sim.Pick(d.Rand, d.Machines...)).Play()
	}
	d.Pass(8 * time.Second)
	d.destroyed = d.cutPower()
	d.Pass(4 * time.Second)
	d.restarted = d.cutPower()
	for _, m := range d.restarted {
		d.After(time.Second, m.Start)
	}
	d.Pass(4 * time.Second)
	metro := sim.Pick(d.Rand, d.Machines...).Metro
	d.After(10*time.Second, d.Sever(&sim.Cut{Blocks: func(from, to *sim.Machine) bool { return (from.Metro == metro) != (to.Metro == metro) }}))
	d.Pass(15 * time.Second)
}

// cutPower stops two regionals of one metro, as would share a machine.
func (d *disaster) cutPower() []*sim.Machine {
	metro := sim.Pick(d.Rand, d.Machines...).Metro
	running := slices.DeleteFunc(slices.Clone(d.Machines), func(m *sim.Machine) bool { return m.Kind != member.Regional || m.Metro != metro || m.Process == nil })
	d.Rand.Shuffle(len(running), func(i, j int) { running[i], running[j] = running[j], running[i] })
	running[0].CrashKeeping(0)
	running[1].CrashKeeping(0)
	return running[:2]
}

func (d *disaster) recover() (summary string) {
	all, stopped := len(d.Groups), len(d.Groups)-len(d.serveAllThatCan(d.destroyed))
	d.Pass(time.Minute) // in which the destroyed voters are replaced
	d.serveAllThatCan(d.destroyed)

	d.Groups = slices.DeleteFunc(d.Groups, func(g *sim.TrackedGroup) bool {
		return d.quorum(&d.header(g).Config, func(m *sim.Machine) bool { return m.Process != nil }) == nil
	})
	for _, m := range d.destroyed {
		m.ReplaceDisk(sim.NewDisk())
		m.Start()
	}
	lost := all - len(d.Groups)
	if lost > 0 {
		d.giveUpHeldDisk()
	}
	d.Await(sim.ProgressWithin, func() string {
		if awaited := slices.Concat(stage.Status(d.restarted[0]).Awaiting, stage.Status(d.restarted[1]).Awaiting); len(awaited) > 0 {
			return fmt.Sprint(awaited, " are still awaited")
		}
		return ""
	})
	for _, g := range d.Groups {
		c := d.Stranger()
		c.MustSave(c.Invent(g, true))
	}
	d.FinalReads()
	if report := d.Judge(); !report.Passed() {
		d.Failf("%s", report.Findings[0])
	}
	return fmt.Sprintf("of %d groups, %d lost most of their disks, and %d more awaited a destroyed node's word", all, lost, stopped-lost)
}

// giveUpHeldDisk is the operator's part. The gate can't know that a disk is destroyed, so it must hold the one whose end would lose groups.
func (d *disaster) giveUpHeldDisk() {
	var held []*sim.Machine
	d.Await(sim.ProgressWithin, func() string {
		held = slices.DeleteFunc(slices.Clone(d.destroyed), func(m *sim.Machine) bool { return !strings.Contains(stage.Status(m).Held, "--lose-groups") })
		if len(held) == 0 {
			return "the gate holds neither disk, though groups need one"
		}
		return ""
	})
	entries := slices.DeleteFunc(slices.Clone(d.Machines), func(m *sim.Machine) bool { return slices.Contains(held, m) })
	for _, g := range d.serveAllThatCan(held) { // though its shard may wait for the held disk
		c := d.Stranger()
		c.Must(c.Invent(g, true), sim.Pick(d.Rand, entries...), sim.ProgressWithin)
	}
	for _, m := range held {
		d.WriteOff(m)
		d.Demand("reinstating "+m.Name, func(at *node.Node, done func(*call.Error)) { at.SetStanding(m.Name, member.Active, done) })
	}
}

// serveAllThatCan demands a write of each group that has a quorum which may vote, and gives those.
func (d *disaster) serveAllThatCan(silent []*sim.Machine) (served []*sim.TrackedGroup) {
	for _, g := range d.Groups {
		header := d.header(g)
		config := &header.Config
		// A restarted voter needs the word of every voter.
		witnesses := state.Nodes(config.AllVoters())
		doubtful := slices.ContainsFunc(silent, func(m *sim.Machine) bool { return slices.Contains(witnesses, member.IDOf(m.Name)) })
		voters := d.quorum(config, func(m *sim.Machine) bool {
			return m.Process != nil && !slices.Contains(d.destroyed, m) && (!doubtful || !slices.Contains(d.restarted, m))
		})
		if c := d.Stranger(); voters != nil {
			c.Must(c.Invent(g, true), sim.Pick(d.Rand, voters...), sim.FailOverWithin)
			served = append(served, g)
		}
	}
	return served
}

// header is the latest that a running machine has.
func (d *disaster) header(g *sim.TrackedGroup) *state.Header {
	var latest state.Header
	for _, m := range d.Machines {
		if voter := m.Disk.VoterOf(g.Group); voter != nil && m.Process != nil && latest.Position.Less(voter.Header.Position) {
			latest = voter.Header
		}
	}
	return &latest
}

// quorum gives the machines of a config that are able, or nil if they are too few.
func (d *disaster) quorum(config *state.Config, able func(*sim.Machine) bool) (voters []*sim.Machine) {
	if len(config.Voters) == 0 || !config.Quorum(func(voter state.VoterID) bool { return able(d.host(voter)) }) {
		return nil
	}
	for _, voter := range config.AllVoters() {
		if able(d.host(voter)) {
			voters = append(voters, d.host(voter))
		}
	}
	return voters
}

func (d *disaster) host(voter state.VoterID) *sim.Machine {
	return d.Machines[slices.IndexFunc(d.Machines, func(m *sim.Machine) bool { return member.IDOf(m.Name) == voter.Node })]
}
