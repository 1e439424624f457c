package sim

import "time"

// stop ends the process cleanly, as a signal would, and then calls stopped. A crash meanwhile ends the attempt.
func (m *machine) stop(stopped func()) {
	p := m.process
	if p == nil {
		return
	}
	m.tracef(m.Name, "IS TOLD TO STOP")
	end := func() {
		m.after(0, func() {
			if p.alive() {
				m.stats["clean stops"]++
				m.crash()
				stopped()
			}
		})
	}
	p.post(func() {
		ready := p.node.Leave()
		var poll func()
		poll = func() {
			if ready() {
				p.node.Stop(end)
			} else {
				m.after(10*time.Millisecond, func() { p.post(poll) })
			}
		}
		poll()
	})
}

// stop keeps a copy of the disk, shutdown record and all, which may be put back after later runs.
func (n *nemesis) stop(m *machine) (undo func()) {
	p, over := m.process, false
	m.stop(func() {
		if n.copies[m] = append(n.copies[m], m.disk.afterCrash(0)); over {
			m.start()
		}
	})
	// Nothing may still be stopping once the faults have ended: the outages that follow come one at a time.
	n.undo = append(n.undo, func() {
		if m.process == p {
			m.crash()
		}
	})
	return func() {
		over = true
		m.start()
	}
}
