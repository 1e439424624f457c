package sim

import (
	"slices"
	"time"

	"tagalong/internal/call"
)

// acceptLossWithout puts every folder back but that of one edge, which returns once the operator has accepted the loss.
func (w *world) acceptLossWithout(out *machine) {
	others := slices.DeleteFunc(slices.Clone(w.machines), func(m *machine) bool { return m == out })
	g := w.addCounted(call.Strict)
	w.addOne(g, others...)
	w.pass(time.Second)
	copies, then := map[*machine]*disk{}, *g
	for _, m := range others {
		copies[m] = m.disk.afterCrash(0)
	}
	w.addOne(g, out)
	w.pass(between(w.rand, time.Second, 3*time.Second))
	out.crash()
	restartOthers := func(meanwhile func(*machine)) {
		for _, m := range others {
			m.crash()
			meanwhile(m)
		}
		for _, m := range others {
			w.after(w.upTo(300*time.Millisecond), m.start)
		}
		w.pass(6 * time.Second)
	}
	clear(w.states) // their positions are used again
	restartOthers(func(m *machine) { m.replaceDisk(copies[m]) })
	restartOthers(func(m *machine) { m.wentBack, m.oldDisk, m.stamp, m.watermark.Run = false, false, "accepted", 0 })
	out.start()
	w.pass(10 * time.Second)
	out.replaceDisk(newDisk())
	out.stamp = "accepted" // its seed's
	out.start()
	w.await(repairWithin, w.weakness)
	w.addOne(&then, w.machines...)
}
