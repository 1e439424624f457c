package replay

import (
	"context"
	"os"
	"slices"
	"time"

	"github.com/prometheus/procfs"

	"tagalong/internal/tools/replay/report"
)

// machineUse is running totals of what the cores of this generator, and of the nodes beside it, have done.
// They stay zero where the system doesn't say.
type machineUse struct {
	at                         time.Time
	cores                      procfs.CPUStat
	generator                  processUse
	nodes                      map[int]processUse // by process
	corePressure, diskPressure time.Duration
}

// processUse is in seconds.
type processUse struct{ user, kernel, running, ready float64 }

func readProcess(system procfs.FS, pid int, cores map[int64]bool) (use processUse, known bool) {
	const ticks = 100 // a second, on every Linux
	process, err := system.Proc(pid)
	if err != nil {
		return use, false
	}
	stat, err := process.Stat()
	use.user, use.kernel = float64(stat.UTime)/ticks, float64(stat.STime)/ticks
	status, _ := process.NewStatus()
	for _, core := range status.CpusAllowedList {
		cores[int64(core)] = true
	}
	threads, _ := system.AllThreads(pid)
	for _, thread := range threads {
		times, _ := thread.Schedstat()
		use.running, use.ready = use.running+float64(times.RunningNanoseconds)/1e9, use.ready+float64(times.WaitingNanoseconds)/1e9
	}
	return use, err == nil
}

func (r *run) readMachine() machineUse {
	m := machineUse{at: time.Now(), nodes: map[int]processUse{}}
	system, err := procfs.NewDefaultFS()
	if err != nil {
		return m
	}
	cores := map[int64]bool{}
	m.generator, _ = readProcess(system, os.Getpid(), cores)
	for _, node := range r.cluster.Nodes {
		if use, known := readProcess(system, node.PID, cores); known {
			m.nodes[node.PID] = use
		}
	}
	stat, _ := system.Stat()
	for core := range cores {
		c, sum := stat.CPU[core], &m.cores
		sum.User, sum.System = sum.User+c.User+c.Nice, sum.System+c.System+c.IRQ+c.SoftIRQ
		sum.Idle, sum.Iowait, sum.Steal = sum.Idle+c.Idle, sum.Iowait+c.Iowait, sum.Steal+c.Steal
	}
	for resource, total := range map[string]*time.Duration{"cpu": &m.corePressure, "io": &m.diskPressure} {
		if pressure, err := system.PSIStatsForResource(resource); err == nil && pressure.Some != nil {
			*total = time.Duration(pressure.Some.Total) * time.Microsecond
		}
	}
	return m
}

// since counts a node that has been killed or restarted among the others.
func (m machineUse) since(then machineUse) (s report.Shares) {
	var nodes processUse
	for pid, now := range m.nodes {
		was := then.nodes[pid]
		nodes = processUse{nodes.user + now.user - was.user, nodes.kernel + now.kernel - was.kernel, nodes.running + now.running - was.running, nodes.ready + now.ready - was.ready}
	}
	user, kernel, generator := m.cores.User-then.cores.User, m.cores.System-then.cores.System, m.generator.user-then.generator.user
	s = report.Shares{
		report.NodesUser: nodes.user, report.GeneratorUser: generator, report.OthersUser: user - nodes.user - generator,
		report.NodesKernel: nodes.kernel, report.OthersKernel: kernel - nodes.kernel,
		report.DiskWait: m.cores.Iowait - then.cores.Iowait, report.Idle: m.cores.Idle - then.cores.Idle, report.Stolen: m.cores.Steal - then.cores.Steal,
		report.Busy: user + kernel,
	}
	all, elapsed := s[report.Busy]+s[report.DiskWait]+s[report.Idle]+s[report.Stolen], float64(m.at.Sub(then.at))
	if all <= 0 {
		return report.Shares{}
	}
	for use := range s {
		s[use] = max(s[use], 0) / all
	}
	s[report.CorePressure], s[report.DiskPressure] = float64(m.corePressure-then.corePressure)/elapsed, float64(m.diskPressure-then.diskPressure)/elapsed
	s[report.NodesReady] = max(nodes.ready, 0) / max(nodes.running, 1e-3)
	return s
}

// beginStage gives what notes how the stage has gone so far.
func (r *run) beginStage(name string) (note func()) {
	calls := func(t *report.Tally) int64 { return r.untimed.Load() + t.Rows[report.All].Calls }
	first, before := r.readMachine(), int64(0)
	r.ledger.update(func(t *report.Tally) { before = calls(t) })
	return func() {
		now := r.readMachine()
		r.ledger.update(func(t *report.Tally) {
			g := r.ledger.generator()
			g.Stages = slices.DeleteFunc(g.Stages, func(s report.Stint) bool { return s.Name == name })
			g.Stages = append(g.Stages, report.Stint{Name: name, From: first.at, Until: now.at, Calls: calls(t) - before, Machine: now.since(first)})
		})
	}
}

// followSyncs asks the edges of this machine, one a second, how long their syncs take.
func (r *run) followSyncs(ctx context.Context) {
	edges := slices.DeleteFunc(slices.Clone(r.net.edges), func(edge int) bool { return r.parts != nil && !r.plays(edge) })
	var syncs []time.Duration
	for i := r.Part.Index; ctx.Err() == nil; i++ {
		if s, err := r.status(ctx, edges[i%len(edges)], false); err == nil && s.Status.SyncMicros > 0 {
			const kept = 15
			syncs = append(syncs[max(len(syncs)+1-kept, 0):], time.Duration(s.Status.SyncMicros)*time.Microsecond)
			r.ledger.update(func(*report.Tally) { r.ledger.sync = slices.Sorted(slices.Values(syncs))[len(syncs)/2] })
		}
		time.Sleep(time.Second)
	}
}
