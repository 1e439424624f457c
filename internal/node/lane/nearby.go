package lane

import (
	"time"

	"tagalong/internal/node/directory"
	"tagalong/internal/node/state"
)

// A phone on the border of two cells arrives in each many times a minute. An owner next door needs to hear of that only now and then:
// calls are on time as it is, but it must know that this caller goes back and forth.
const (
	nearbyLasts = 25 * time.Second
	mostNearby  = 1 << 16
)

// nearby holds the groups whose owners have lately answered an approach from next door, by hash.
type nearby struct {
	groups map[uint64]bool
	until  time.Duration
}

// add notes such an answer.
func (n *nearby) add(group state.Group, now time.Duration) {
	if now >= n.until || len(n.groups) >= mostNearby {
		*n = nearby{map[uint64]bool{}, now + nearbyLasts}
	}
	n.groups[directory.Hash(group)] = true
}

// has reports whether another approach would be no news to a group.
func (n *nearby) has(group state.Group, now time.Duration) bool {
	return now < n.until && n.groups[directory.Hash(group)]
}
