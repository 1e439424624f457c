package schema

import "context"

// Barrier is the header that makes a request part of a step of a restore.
const Barrier = "Tagalong-Barrier"

// RestoreStep begins a step of a restore.
type RestoreStep struct {
	Restore string `json:"restore"`
	Step    int    `json:"step"`
}

// Raised is the barrier of a step.
type Raised struct {
	Barrier uint64 `json:"barrier"`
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
