package operate

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"tagalong/client"
	"tagalong/internal/member"
	"tagalong/internal/service"
)

// Clocks compares the nodes' wall clocks with the cluster's time.
type Clocks struct {
	Time time.Time `json:"time"`
	// AheadMs is how far most regionals' clocks are beyond that time. It is nil unless most of all regionals have answered, and agree.
	AheadMs *int64 `json:"clocks_ahead_ms"`
	// CatchingUp says that the time is behind those clocks after a stop of every machine, and is making that up by itself.
	CatchingUp bool        `json:"catching_up"`
	Nodes      []NodeClock `json:"nodes"` // that have answered
}

// NodeClock is zero ahead if it is within a second.
type NodeClock struct {
	Name    string      `json:"name"`
	Kind    member.Kind `json:"kind"`
	AheadMs int64       `json:"clock_ahead_ms"`
	Doubt   string      `json:"doubt,omitempty"` // why it refuses the work that needs the time
}

// Gap says in words how far a clock is from the cluster's time.
func Gap(aheadMs int64) string {
	gap := (time.Duration(aheadMs) * time.Millisecond).Abs().Round(time.Second).String()
	if aheadMs < 0 {
		return gap + " behind"
	}
	return gap + " ahead of"
}

func inReach(gapMs int64) bool { return max(gapMs, -gapMs) <= service.ClockReach.Milliseconds() }

// Jumped reports whether the cluster's time has stopped following the clocks.
func (c Clocks) Jumped() bool { return c.AheadMs != nil && !inReach(*c.AheadMs) }

// CatchUp says in words how the time is catching up.
func (c Clocks) CatchUp() string {
	lag := time.Duration(*c.AheadMs) * time.Millisecond
	left := service.CatchUpAfter + lag*service.CatchUpPace
	return fmt.Sprintf("every machine was stopped, so the cluster's time is %s the regionals' clocks; it catches up within %v", Gap(-*c.AheadMs), left.Round(time.Minute))
}

// InDoubt reports whether some node refuses the work that needs the time.
func (c Clocks) InDoubt() bool {
	return slices.ContainsFunc(c.Nodes, func(n NodeClock) bool { return n.Doubt != "" })
}

// Command is the one that accepts the jump.
func (c Clocks) Command() string {
	if *c.AheadMs < 0 {
		return "tagalong time accept --back"
	}
	return "tagalong time accept"
}

func clocksOf(status client.ClusterStatus) Clocks {
	c := Clocks{Time: status.Time, Nodes: []NodeClock{}}
	var heard []int64
	regionals, drainedAndOff := 0, 0
	for _, n := range status.Nodes {
		if n.Standing == member.Removed {
			continue
		}
		if n.Kind == member.Regional {
			if regionals++; n.Status == nil && n.Standing == member.Draining {
				drainedAndOff++
			}
		}
		if n.Status == nil {
			continue
		}
		if c.Nodes = append(c.Nodes, NodeClock{n.Name, n.Kind, n.Status.ClockAheadMs, n.Status.TimeDoubt}); n.Kind == member.Regional {
			heard = append(heard, n.Status.ClockAheadMs)
			c.CatchingUp = c.CatchingUp || n.Status.LagMs > 0
		}
	}
	regionals = max(regionals-drainedAndOff, min(regionals, service.FewestClocks)) // as the nodes count
	slices.Sort(heard)
	for last := len(heard) - 1; last >= regionals/2 && c.AheadMs == nil; last-- {
		if first := last - regionals/2; inReach(heard[last] - heard[first]) {
			c.AheadMs = &heard[first]
		}
	}
	c.CatchingUp = c.CatchingUp && c.AheadMs != nil && *c.AheadMs > 0
	return c
}

// Clocks asks every node for its clock.
func (c *Cluster) Clocks(ctx context.Context) (Clocks, error) {
	health, err := c.Health(ctx, nil)
	return clocksOf(health.ClusterStatus), err
}

// AcceptClocks has the cluster's time jump to the regionals' clocks, and waits until it has. It gives how far that was.
func (c *Cluster) AcceptClocks(ctx context.Context, mayGoBack bool) (jumpMs int64, after Clocks, _ error) {
	const timeout = 30 * time.Second
	before, err := c.Clocks(ctx)
	switch {
	case err != nil:
		return 0, before, err
	case before.AheadMs == nil:
		return 0, before, errors.New("most regionals must answer, with clocks that agree; `tagalong time` shows them")
	case *before.AheadMs < 0 && !mayGoBack:
		return 0, before, fmt.Errorf("the clocks are %s the cluster's time, so that would go back, and with it every group's; "+
			"groups may refuse UUIDv7 request IDs for as long. If the clocks are right, add --back", Gap(*before.AheadMs))
	case !mayGoBack && !before.InDoubt() && !slices.ContainsFunc(before.Nodes, func(n NodeClock) bool { return n.AheadMs != 0 }): // a group may have to go back, though no node does
		return 0, before, nil
	}
	if err := c.Change(ctx, func(a *client.Admin) error { return a.AcceptClocks(ctx) }); err != nil {
		return 0, before, err
	}
	for deadline := time.Now().Add(timeout); time.Now().Before(deadline) && pause(ctx); {
		if after, err = c.Clocks(ctx); err == nil && after.AheadMs != nil && *after.AheadMs == 0 && !after.InDoubt() {
			return *before.AheadMs, after, nil
		}
	}
	return 0, after, errors.New("the jump is accepted, but the time has yet to follow; see `tagalong status`")
}

func (h *Health) noteTimeDoubts() {
	for _, n := range clocksOf(h.ClusterStatus).Nodes {
		if n.Doubt != "" {
			h.note("refuses the calls that need the time: "+n.Doubt, "if it lasts, compare the clocks: tagalong time; once most regionals' are right: tagalong time accept", n.Name)
		}
	}
}

// noteClocks leaves the cluster Healthy: the nodes go by the cluster's time, and keep it through a rolling restart.
func (h *Health) noteClocks() {
	clocks := clocksOf(h.ClusterStatus)
	if clocks.CatchingUp && clocks.Jumped() {
		h.note(clocks.CatchUp(), "nothing; `tagalong time accept` would end the lag now, and keys and timers that much sooner")
	} else if clocks.Jumped() {
		h.note(fmt.Sprintf("most regionals' clocks are %s the cluster's time, which goes on without them", Gap(*clocks.AheadMs)),
			"if they are wrong, put them right; if they are right: "+clocks.Command())
	}
	for _, n := range clocks.Nodes {
		if !inReach(n.AheadMs) && (!clocks.Jumped() || !inReach(n.AheadMs-*clocks.AheadMs)) {
			h.note("its clock differs from the cluster's time", "check its time service; to see by how much: tagalong time", n.Name)
		}
	}
}
