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

const timesAgreeWithin = 2 * time.Second

func (w *world) setClock(m *machine, skew time.Duration) {
	m.skew, w.clocksWereWrong = skew, w.clocksWereWrong || skew != 0
}

func setClocks(machines []*machine, skew time.Duration) {
	for _, m := range machines {
		m.skew = skew
	}
}

func (w *world) allOf(kind member.Kind) []*machine {
	return slices.DeleteFunc(slices.Clone(w.machines), func(m *machine) bool { return m.Kind != kind })
}

// uptimeClock is the last time that a node was sure of since its machine booted, and when that was.
type uptimeClock struct {
	time time.Time
	at   time.Duration
}

func (p *process) followTime() {
	if p.now-p.uptime.at > time.Second && p.node.SureOfTime() {
		if now, latest := p.node.TimeByClocks(); !latest.IsZero() {
			p.uptime = uptimeClock{now, p.now}
		}
	}
}

// timeByUptime is for a node that starts. A machine that has lost its watermark has booted.
func (m *machine) timeByUptime() func() time.Time {
	if m.watermark == (env.Watermark{}) || m.uptime.at == 0 {
		m.uptime = uptimeClock{}
		return func() time.Time { return time.Time{} }
	}
	return func() time.Time { return m.uptime.time.Add(m.now - m.uptime.at) }
}

// timeAhead is how far a running node's time is beyond the true one.
func (m *machine) timeAhead() time.Duration {
	return ask(m.process, (*node.Node).Time).Sub(epoch.Add(m.now))
}

func (m *machine) lags() bool { return m.process != nil && ask(m.process, (*node.Node).Lag) > 0 }

// returnToClocks follows the clocks' being put right. The nodes must agree on a time unaided, and bring that to the clocks if those are in its reach.
func (w *world) returnToClocks(machines []*machine) {
	w.awaitOneTime(machines)
	if w.pass(2 * timesAgreeWithin); slices.ContainsFunc(machines, (*machine).lags) { // which would take hours to end by itself
		w.acceptClocks(machines)
	} else if machines[0].timeAhead().Abs() < service.ClockReach-timesAgreeWithin {
		w.awaitClocks(machines, 8*service.ClockReach+progressWithin) // the time runs an eighth fast or slow
	} else {
		w.acceptClocks(machines)
	}
}

func (w *world) acceptClocks(machines []*machine) {
	w.demand("accepting the clocks", (*node.Node).AcceptClocks)
	w.awaitClocks(machines, progressWithin)
}

// answerDoubts is the operator who accepts the clocks if a node's status asks for that. It may only after a long stop, or a wrong clock.
func (w *world) answerDoubts() {
	if !w.clocksWereWrong && w.skipped < 9*time.Minute {
		return
	}
	w.await(progressWithin, func() string {
		for _, m := range w.machines {
			if m.Kind != member.Regional || m.process == nil || ask(m.process, (*node.Node).SureOfTime) {
				continue
			}
			if ask(m.process, (*node.Node).Status).TimeDoubt == string(clustertime.NeedsOperator) {
				w.demand("accepting the clocks", (*node.Node).AcceptClocks)
			}
			return m.Name + " doubts its time"
		}
		return ""
	})
}

// awaitClocks demands that every node gets the time of the clocks, which agree.
func (w *world) awaitClocks(machines []*machine, within time.Duration) {
	w.await(within, func() string {
		for _, m := range machines {
			if m.process != nil && m.timeAhead() != m.skew {
				return fmt.Sprintf("%s goes by a time that is %v beyond its clock", m.Name, m.timeAhead()-m.skew)
			}
		}
		return ""
	})
}

func (w *world) awaitOneTime(machines []*machine) {
	w.await(progressWithin, func() string {
		for _, m := range machines {
			if gap := m.timeAhead() - machines[0].timeAhead(); gap.Abs() > timesAgreeWithin {
				return fmt.Sprintf("the time of %s is %v beyond that of %s", m.Name, gap, machines[0].Name)
			}
		}
		return ""
	})
}

// watchTime gives a check that the time has kept its pace since now, whatever the clocks have done. It holds the nodes that have kept running to that,
// if most regionals are among them.
func (w *world) watchTime() (check func()) {
	w.awaitOneTime(w.machines)
	began, ahead, runs := w.now, w.machines[0].timeAhead(), map[*process]bool{}
	for _, m := range w.machines {
		runs[m.process] = true
	}
	return func() {
		lead := 0
		for _, m := range w.machines {
			if m.Kind == member.Regional && runs[m.process] {
				lead++
			} else if m.Kind == member.Regional {
				lead--
			}
		}
		for _, m := range w.machines {
			if lead > 0 && runs[m.process] && m.process.pauses == 0 && (m.timeAhead()-ahead).Abs() > 4*time.Second+(w.now-began)/8 {
				w.failf("the time of %s has jumped by %v", m.Name, m.timeAhead()-ahead)
			}
		}
	}
}

// sleep lets a long time pass at no cost.
func (w *world) sleep(d time.Duration) {
	for _, m := range w.machines {
		w.after(d, m.pause())
	}
	w.pass(d + 2*time.Second)
}
