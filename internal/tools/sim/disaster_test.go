package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/node/state"
	"tagalong/internal/tools/city"
)

// disaster is a city at play in which two regionals are destroyed, two more lose power before those are replaced,
// and a metro is then cut off. Edges go out, and groups move among three and five voters, throughout.
type disaster struct {
	*world
	destroyed, restarted []*machine
}

// Such faults may stop a group, but only in the two ways that the guarantees state. Empty disks must then mend all that can be.
func TestRegionalsRestartWhileOthersAreGone(t *testing.T) {
	t.Parallel()
	for seed := *firstTake; seed < *firstTake+*takes/6; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			p := calm(smallCity(city.Far, 3, 12, 18, 1))
			p.maxSteps, p.reads, p.roam, p.pause = 1e8, 0.5, 0.1, 200*ms
			p.length, p.faults, p.faultGap, p.faultLength = 20*time.Second, []string{"move", "reseat", "reseat", "edge out"}, 100*ms, time.Second
			d := disaster{world: newWorld(p, rand.New(rand.NewPCG(seed, 3)), traceOf(seed))}
			if failure := d.try(func() { d.strike(); t.Log(d.recover()) }); failure != "" {
				t.Fatal(failure)
			}
		})
	}
}

func edgeOut(n *nemesis, m *machine) func() {
	if m.Kind != member.Edge || n.chance(0.7) {
		return nil
	}
	return faults[pick(n.rand, "pause", "isolate")](n, m)
}

func (d *disaster) strike() {
	d.found()
	for range 60 {
		c := d.stranger()
		c.mustSave(c.invent(d.addGroup("inventory", call.Strict), true))
	}
	d.nemesis.begin(d.world)
	d.nemesis.kit = map[string]fault{"move": faults["move"], "reseat": faults["reseat"], "edge out": edgeOut}
	for range 20 {
		d.newClient(pick(d.rand, d.machines...)).play()
	}
	d.pass(8 * time.Second)
	d.destroyed = d.cutPower()
	d.pass(4 * time.Second)
	d.restarted = d.cutPower()
	for _, m := range d.restarted {
		d.after(time.Second, m.start)
	}
	d.pass(4 * time.Second)
	metro := pick(d.rand, d.machines...).Metro
	d.after(10*time.Second, d.sever(&cut{blocks: func(from, to *machine) bool { return (from.Metro == metro) != (to.Metro == metro) }}))
	d.pass(15 * time.Second)
}

// cutPower stops two regionals of one metro, as would share a machine.
func (d *disaster) cutPower() []*machine {
	metro := pick(d.rand, d.machines...).Metro
	running := slices.DeleteFunc(slices.Clone(d.machines), func(m *machine) bool { return m.Kind != member.Regional || m.Metro != metro || m.process == nil })
	d.rand.Shuffle(len(running), func(i, j int) { running[i], running[j] = running[j], running[i] })
	running[0].crashKeeping(0)
	running[1].crashKeeping(0)
	return running[:2]
}

func (d *disaster) recover() (summary string) {
	all, stopped := len(d.groups), d.serveAllThatCan()
	d.pass(time.Minute) // in which the destroyed voters are replaced
	d.serveAllThatCan()

	d.groups = slices.DeleteFunc(d.groups, func(g *group) bool {
		return d.quorum(&d.header(g).Config, func(m *machine) bool { return m.process != nil }) == nil
	})
	for _, m := range d.destroyed {
		m.replaceDisk(newDisk())
		m.start()
	}
	d.await(progressWithin, func() string {
		if awaited := slices.Concat(d.restarted[0].status().Awaiting, d.restarted[1].status().Awaiting); len(awaited) > 0 {
			return fmt.Sprint(awaited, " are still awaited")
		}
		return ""
	})
	for _, g := range d.groups {
		c := d.stranger()
		c.mustSave(c.invent(g, true))
	}
	d.finalReads()
	if report := d.judge(); !report.Passed() {
		d.failf("%s", report.Findings[0])
	}
	lost := all - len(d.groups)
	return fmt.Sprintf("of %d groups, %d lost most of their disks, and %d more awaited a destroyed node's word", all, lost, stopped-lost)
}

// serveAllThatCan demands a write of each group that has a quorum which may vote, and counts the others.
func (d *disaster) serveAllThatCan() (stopped int) {
	for _, g := range d.groups {
		header := d.header(g)
		config := &header.Config
		// A restarted voter needs the word of every voter.
		witnesses := state.Nodes(config.AllVoters())
		doubtful := slices.ContainsFunc(d.destroyed, func(m *machine) bool { return slices.Contains(witnesses, member.IDOf(m.Name)) })
		voters := d.quorum(config, func(m *machine) bool { return m.process != nil && (!doubtful || !slices.Contains(d.restarted, m)) })
		if c := d.stranger(); voters != nil {
			c.must(c.invent(g, true), pick(d.rand, voters...), failOverWithin) // at a voter, since the directory may be stopped
		} else {
			stopped++
		}
	}
	return stopped
}

// header is the latest that a running machine has.
func (d *disaster) header(g *group) *state.Header {
	var latest state.Header
	for _, m := range d.machines {
		if voter := m.disk.voterOf(g.Group); voter != nil && m.process != nil && latest.Position.Less(voter.Header.Position) {
			latest = voter.Header
		}
	}
	return &latest
}

// quorum gives the machines of a config that are able, or nil if they are too few.
func (d *disaster) quorum(config *state.Config, able func(*machine) bool) (voters []*machine) {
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

func (d *disaster) host(voter state.VoterID) *machine {
	return d.machines[slices.IndexFunc(d.machines, func(m *machine) bool { return member.IDOf(m.Name) == voter.Node })]
}
