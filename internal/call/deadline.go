package call

import (
	"cmp"
	"fmt"
	"time"
)

// A deadline is how soon a player should have a call's answer. It steers the cluster, and fails no call.
const (
	DefaultDeadline          = 30 * time.Millisecond
	MinDeadline, MaxDeadline = 5 * time.Millisecond, 10 * time.Second

	usualRadio = 12 * time.Millisecond
	// UsualAllowance is what the usual radio leaves of the default deadline.
	UsualAllowance = DefaultDeadline - usualRadio
)

// Conditions are what a cluster is told of the world around it.
type Conditions struct {
	RadioMs     float64 `json:"radio_ms"`     // the round trip between a player and its cell's edge
	OutageShare float64 `json:"outage_share"` // of the time for which an edge is out
}

// UsualConditions hold until the cluster is told others.
var UsualConditions = Conditions{RadioMs: float64(usualRadio / time.Millisecond), OutageShare: 0.02}

// Check refuses conditions that can't be planned for.
func (c Conditions) Check() error {
	const mostRadioMs, mostOutageShare = 1000, 0.2 // the planner counts on one voter being out at a time
	switch {
	case !(c.RadioMs >= 0 && c.RadioMs <= mostRadioMs):
		return fmt.Errorf("the radio's round trip must be from 0 to %d ms, not %v", mostRadioMs, c.RadioMs)
	case !(c.OutageShare >= 0 && c.OutageShare <= mostOutageShare):
		return fmt.Errorf("the outage share must be from 0 to %v, not %v", mostOutageShare, c.OutageShare)
	}
	return nil
}

// Allowance is the time that a call may take from its entry and back. A zero deadline is the default.
func (c Conditions) Allowance(deadline time.Duration) time.Duration {
	return max(cmp.Or(deadline, DefaultDeadline)-time.Duration(c.RadioMs*float64(time.Millisecond)), time.Millisecond)
}
