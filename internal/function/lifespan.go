package function

import "time"

// LifespanSince gives the life span of a group that was last written under one of its function's versions: the longest from that one on.
// It is zero if any of those had none, since the group then stays until it is written again.
func LifespanSince(versions []Deployment, written uint64) (longest time.Duration) {
	for i := max(written, 1) - 1; i < uint64(len(versions)); i++ {
		span := versions[i].Manifest.Lifespan
		if span == 0 {
			return 0
		}
		longest = max(longest, span)
	}
	return longest
}
