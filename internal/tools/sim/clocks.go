package sim

import (
	"fmt"
	"slices"
	"time"

	"tagalong/internal/env"
	"tagalong/internal/member"
	"tagalong/internal/node"
	"tagalong/internal/node/clustertime"
	"tagalong/internal/service"
)

const TimesAgreeWithin = 2 * time.Second

func (w *World) SetClock(m *Machine, skew time.Duration) {
	m.Skew, w.clocksWereWrong = skew, w.clocksWereWrong || skew != 0
}

func SetClocks(machines []*Machine, skew time.Duration) {
	for _, m := range machines {
		m.Skew = skew
	}
}

func (w *World) AllOf(kind member.Kind) []*Machine {
	return slices.DeleteFunc(slices.Clone(w.Machines), func(m *Machine) bool { return m.Kind != kind })
}

// uptimeClock is the last time that a node was sure of since its machine booted, and when that was.
type uptimeClock struct {
	time time.Time
	at   time.Duration
}

func (p *Process) followTime() {
	if p.Machine.Now-p.uptime.at > time.Second && p.Node.SureOfTime() {
		if now, latest := p.Node.TimeByClocks(); !latest.IsZero() {
			p.uptime = uptimeClock{now, p.Machine.Now}
		}
	}
}

// timeByUptime is for a node that starts. A machine that has lost its watermark has booted.
func (m *Machine) timeByUptime() func() time.Time {
	if m.Watermark == (env.Watermark{}) || m.uptime.at == 0 {
		m.uptime = uptimeClock{}
		return func() time.Time { return time.Time{} }
	}
	return func() time.Time { return m.uptime.time.Add(m.Now - m.uptime.at) }
}

// TimeAhead is how far a running node's time is beyond the true one.
func (m *Machine) TimeAhead() time.Duration {
	return Ask(m.Process, (*node.Node).Time).Sub(Epoch.Add(m.Now))
}

func (m *Machine) lags() bool { return m.Process != nil && Ask(m.Process, (*node.Node).Lag) > 0 }

// returnToClocks follows the clocks' being put right. The nodes must agree on a time unaided, and bring that to the clocks if those are in its reach.
func (w *World) returnToClocks(machines []*Machine) {
	w.AwaitOneTime(machines)
	if w.Pass(2 * TimesAgreeWithin); slices.ContainsFunc(machines, (*Machine).lags) { // which would take hours to end by itself
		w.AcceptClocks(machines)
	} else if machines[0].TimeAhead().Abs() < service.ClockReach-TimesAgreeWithin {
		w.AwaitClocks(machines, 8*service.ClockReach+ProgressWithin) // the time runs an eighth fast or slow
	} else {
		w.AcceptClocks(machines)
	}
}

func (w *World) putClocksRight() {
	if slices.ContainsFunc(w.Machines, func(m *Machine) bool { return m.Skew != 0 }) {
		SetClocks(w.Machines, 0)
		w.answerDoubts()
		w.returnToClocks(w.Machines)
	}
}

func (w *World) AcceptClocks(machines []*Machine) {
	w.Demand("accepting the clocks", (*node.Node).AcceptClocks)
	w.AwaitClocks(machines, ProgressWithin)
}

// answerDoubts is the operator who accepts the clocks if a node's status asks for that. It may only after a long stop, or a wrong clock.
func (w *World) answerDoubts() {
	if !w.clocksWereWrong && w.skipped < 9*time.Minute {
		return
	}
	w.Await(ProgressWithin, func() string {
		for _, m := range w.Machines {
			if m.Kind != member.Regional || m.Process == nil || Ask(m.Process, (*node.Node).SureOfTime) {
				continue
			}
			if Ask(m.Process, (*node.Node).Status).TimeDoubt == string(clustertime.NeedsOperator) {
				w.Demand("accepting the clocks", (*node.Node).AcceptClocks)
			}
			return m.Name + " doubts its time"
		}
		return ""
	})
}

// AwaitClocks demands that every node gets the time of the clocks, which agree.
func (w *World) AwaitClocks(machines []*Machine, within time.Duration) {
	w.Await(within, func() string {
		for _, m := range machines {
			if m.Process != nil && m.TimeAhead() != m.Skew {
				return fmt.Sprintf("%s goes by a time that is %v beyond its clock", m.Name, m.TimeAhead()-m.Skew)
			}
		}
		return ""
	})
}

func (w *World) AwaitOneTime(machines []*Machine) {
	w.Await(ProgressWithin, func() string {
		for _, m := range machines {
			if gap := m.TimeAhead() - machines[0].TimeAhead(); gap.Abs() > TimesAgreeWithin {
				return fmt.Sprintf("the time of %s is %v beyond that of %s", m.Name, gap, machines[0].Name)
			}
		}
		return ""
	})
}

// watchTime gives a check that the time has kept its pace since now, whatever the clocks have done. It holds the nodes that have kept running to that,
// if most regionals are among them.
func (w *World) watchTime() (check func()) {
	w.AwaitOneTime(w.Machines)
	began, ahead, runs := w.Now, w.Machines[0].TimeAhead(), map[*Process]bool{}
	for _, m := range w.Machines {
		runs[m.Process] = true
	}
	return func() {
		lead := 0
		for _, m := range w.Machines {
			if m.Kind == member.Regional && runs[m.Process] {
				lead++
			} else if m.Kind == member.Regional {
				lead--
			}
		}
		for _, m := range w.Machines {
			if lead > 0 && runs[m.Process] && m.Process.pauses == 0 && (m.TimeAhead()-ahead).Abs() > 4*time.Second+(w.Now-began)/8 {
				w.Failf("the time of %s has jumped by %v", m.Name, m.TimeAhead()-ahead)
			}
		}
	}
}

// Sleep lets a long time pass at no cost.
func (w *World) Sleep(d time.Duration) {
	for _, m := range w.Machines {
		w.After(d, m.Pause())
	}
	w.Pass(d + 2*time.Second)
}
