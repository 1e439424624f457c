package sim

import (
	"slices"
	"time"

	"tagalong/internal/call"
)

// AcceptLossWithout puts every folder back but that of one edge, which returns once the operator has accepted the loss.
func (w *World) AcceptLossWithout(out *Machine) {
	others := slices.DeleteFunc(slices.Clone(w.Machines), func(m *Machine) bool { return m == out })
	g := w.AddCounted(call.Strict)
	w.AddOne(g, others...)
	w.Pass(time.Second)
	copies, then := map[*Machine]*Disk{}, *g
	for _, m := range others {
		copies[m] = m.Disk.AfterCrash(0)
	}
	w.AddOne(g, out)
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
	restartOthers(func(m *Machine) { m.ReplaceDisk(copies[m]) })
	restartOthers(func(m *Machine) { m.WentBack, m.OldDisk, m.stamp, m.Watermark.Run = false, false, "accepted", 0 })
	out.Start()
	w.Pass(10 * time.Second)
	out.ReplaceDisk(NewDisk())
	out.stamp = "accepted" // its seed's
	out.Start()
	w.Await(RepairWithin, w.Weakness)
	w.AddOne(&then, w.Machines...)
}
