package sim

import "time"

// Stop ends the process cleanly, as a signal would, and then calls stopped. A crash meanwhile ends the attempt.
func (m *Machine) Stop(stopped func()) {
	p := m.Process
	if p == nil {
		return
	}
	m.Tracef(m.Name, "IS TOLD TO STOP")
	end := func() {
		m.After(0, func() {
			if p.alive() {
				m.Stats["clean stops"]++
				m.Crash()
				stopped()
			}
		})
	}
	p.Post(func() {
		ready := p.Node.Leave()
		var poll func()
		poll = func() {
			if ready() {
				p.Node.Stop(end)
			} else {
				m.After(10*time.Millisecond, func() { p.Post(poll) })
			}
		}
		poll()
	})
}

// stop keeps a copy of the disk, shutdown record and all, which may be put back after later runs.
func (n *Nemesis) stop(m *Machine) (undo func()) {
	p, over := m.Process, false
	m.Stop(func() {
		if n.copies[m] = append(n.copies[m], m.Disk.AfterCrash(0)); over {
			m.Start()
		}
	})
	// Nothing may still be stopping once the faults have ended: the outages that follow come one at a time.
	n.undo = append(n.undo, func() {
		if m.Process == p {
			m.Crash()
		}
	})
	return func() {
		over = true
		m.Start()
	}
}
