package lane

import (
	"time"

	"tagalong/internal/node/directory"
	"tagalong/internal/node/state"
)

// A phone on the border of two cells arrives in each many times a minute. An owner next door needs to hear of that only now and then:
// calls are on time as it is, but it must know that this caller goes back and forth.
const (
	nearbyLasts  = 25 * time.Second
	nearbyPassed = 2 // in that time: only the second shows a return
	mostNearby   = 1 << 16
)

// nearby counts the approaches that owners next door have lately answered, by the hash of the group.
type nearby struct {
	groups map[uint64]int
	until  time.Duration
}

// add notes such an answer.
func (n *nearby) add(group state.Group, now time.Duration) {
	if now >= n.until || len(n.groups) >= mostNearby {
		*n = nearby{map[uint64]int{}, now + nearbyLasts}
	}
	n.groups[directory.Hash(group)]++
}

// has reports whether another approach would be no news to a group.
func (n *nearby) has(group state.Group, now time.Duration) bool {
	return now < n.until && n.groups[directory.Hash(group)] >= nearbyPassed
}
