package sim

import (
	"slices"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/tools/history"
)

// AcceptLossWithout demands that no epoch or version is used again after a loss, and that sessions learn of it.
func (w *World) AcceptLossWithout(out *Machine) {
	strict, causal := w.AddCounted(call.Strict), w.AddCounted(call.Causal)
	unborn := &Counted{TrackedGroup: &TrackedGroup{Group: call.Group{Function: "kv", Name: "born twice"}, Level: call.Strict}}
	w.AddOne(strict, w.Machines...)
	w.AddOne(causal, w.Machines...)
	kept := causal.Session
	w.LoseAndAccept(out, func() {
		for _, g := range []*Counted{strict, causal, unborn} {
			w.AddOne(g, out)
			w.AddOne(g, out)
			g.Count -= 2
		}
	})
	lost := causal.Session
	for _, g := range []*Counted{strict, causal, causal, causal, unborn} {
		w.AddOne(g, w.Machines...)
	}
	read := func(session string) *call.Error {
		return w.CallAt(Pick(w.Rand, w.Machines...), call.Request{Group: causal.Group, Method: "count", Argument: []byte(`{"key":"n"}`), Session: session}).Err
	}
	if ofKept, ofLost := read(kept), read(lost); ofKept != nil || ofLost == nil || ofLost.Code != call.SessionLost {
		w.Failf("a session that has seen only what is kept gets %v, and one that has seen more gets %v", ofKept, ofLost)
	}
}

// LoseAndAccept undoes some work, by putting back every folder but that of one edge. That returns once the operator has accepted the loss.
func (w *World) LoseAndAccept(out *Machine, work func()) {
	others := slices.DeleteFunc(slices.Clone(w.Machines), func(m *Machine) bool { return m == out })
	w.Pass(time.Second)
	copies := map[*Machine]*Disk{}
	for _, m := range others {
		copies[m] = m.Disk.AfterCrash(0)
	}
	work()
	w.Pass(Between(w.Rand, time.Second, 3*time.Second))
	out.Crash()
	restartOthers := func(meanwhile func(*Machine)) {
		for _, m := range others {
			m.Crash()
			meanwhile(m)
		}
		for _, m := range others {
			w.After(w.UpTo(300*time.Millisecond), m.Start)
		}
		w.Pass(6 * time.Second)
	}
	clear(w.states) // their positions are used again
	// New groups begin at high versions from now on, as after a restore.
	w.Records = append(w.Records, history.Record{Restore: &history.Restore{}})
	restartOthers(func(m *Machine) { m.ReplaceDisk(copies[m]) })
	restartOthers(func(m *Machine) {
		m.AcceptLoss()
		m.OldDisk = false
	})
	out.Start()
	w.Pass(10 * time.Second)
	out.ReplaceDisk(NewDisk())
	out.stamp = "accepted" // its seed's
	out.Start()
	w.Await(RepairWithin, w.Weakness)
}

// AcceptLoss stamps a stopped machine's folder, as the operator's command does.
func (m *Machine) AcceptLoss() {
	m.WentBack, m.stamp, m.stampedAt, m.Watermark.Run = false, "accepted", m.WallMillis(), 0
}
