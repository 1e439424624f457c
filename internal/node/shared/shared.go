// Package shared is what a lane sees of its node's mesh.
package shared

import (
	"tagalong/internal/member"
	"tagalong/internal/node/clustertime"
	"tagalong/internal/node/frames"
	"tagalong/internal/node/liveness"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/rollback"
	"tagalong/internal/node/state"
	"tagalong/internal/node/turn"
)

// A View belongs to one lane, and each of the lane's parts embeds it. Its reads change nothing, and its writes are the lane's output.
type View struct {
	*turn.Agenda
	Self   member.ID
	Links  *frames.Port
	Health *liveness.View
	Time   *clustertime.View
	Guard  *rollback.View
}

// History is the cluster's, since the last loss that was accepted.
func (v *View) History() state.History { return v.Guard.HistoryAt(v.Links.Version()) }

// LeapTime is what versions and epochs leap to, in Unix milliseconds: no history of the cluster has passed it.
// Folders that were put back go on from the time of their copies, until the clocks or an operator have set that right.
func (v *View) LeapTime() int64 {
	latest := v.Time.Latest().UnixMilli()
	if v.OldDiskNote == nil || mutant.On("a group leaps to the time of its copy") {
		return latest
	}
	return max(latest, v.OldDiskNote.StampedAt())
}
