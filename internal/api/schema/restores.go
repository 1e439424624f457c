package schema

import (
	"context"
	"time"
)

// Barrier is the header that makes a request part of a step of a restore.
const Barrier = "Tagalong-Barrier"

// RestoreStep begins a step of a restore.
type RestoreStep struct {
	Restore string `json:"restore"`
	Step    int    `json:"step"`
	// After is the barrier that a first step has read, and may follow. Without it, that is the latest when the request arrives.
	After *uint64 `json:"after,omitempty"`
	// Close names functions that take nothing from callers until a step says Reopen, which opens all. A first step must have the list, even if empty.
	Close  []string `json:"close,omitzero"`
	Reopen bool     `json:"reopen,omitempty"`
}

// Raised is the barrier of a step.
type Raised struct {
	Barrier uint64 `json:"barrier"`
}

// RestoreStage is how far a restore has come.
type RestoreStage string

// The stages, in order.
const (
	Closing   RestoreStage = "closing" // it is telling each group, and has turned nothing back
	Importing RestoreStage = "importing"
	Releasing RestoreStage = "releasing" // only its holds are left to end
	Restored  RestoreStage = "ended"
)

// RestoreProgress is what the latest restore has told the cluster, for the next one and for the operator.
// Unless functions are closed, all but Barrier lapses with that restore's holds.
type RestoreProgress struct {
	Backup time.Time    `json:"backup,omitzero"` // when that began
	Stage  RestoreStage `json:"stage,omitempty"`
	Failed int          `json:"failed,omitempty"` // groups, which stay held
	// Mendable says that another run may restore some of those: they are not just missing from the backup.
	Mendable bool `json:"mendable,omitempty"`
	// Ahead gives, for each function that some groups may be ahead of, the version that they need.
	// The node leaves out those whose current code has all of that version's migrations.
	Ahead map[string]uint64 `json:"ahead,omitempty"`
	// Barrier is that of the step which noted this. The node sets it.
	Barrier uint64 `json:"barrier,omitempty"`
	// Closed are the functions that take nothing from callers. The node sets it.
	Closed []string `json:"closed,omitempty"`
}

type barrierKey struct{}

// WithBarrier has the admin's requests under a context carry a barrier.
func WithBarrier(ctx context.Context, barrier uint64) context.Context {
	return context.WithValue(ctx, barrierKey{}, barrier)
}

// BarrierIn gives a context's barrier, or zero.
func BarrierIn(ctx context.Context) uint64 {
	barrier, _ := ctx.Value(barrierKey{}).(uint64)
	return barrier
}
