package groups

import (
	"maps"
	"slices"
	"time"

	"tagalong/internal/member"
	"tagalong/internal/node/route"
)

// A call whose session is ahead of its group is judged again at each write, and its entry repeats it until its time is up.
// A false token makes such calls at will, so a player may keep only a few waiting in a lane. The others are refused for good.
const (
	mostBehind = 32
	// behindLasts is from when a call was last seen to wait. It outlasts the pause before an entry's repeat.
	behindLasts = 500 * time.Millisecond
)

// callsBehind are those that wait, by player.
type callsBehind map[string][]callBehind

type callBehind struct {
	entry  member.ID
	number uint64
	until  time.Duration
}

// admit reports whether a call may wait, or go on waiting.
func (b callsBehind) admit(c *route.Call, now time.Duration) bool {
	player := c.Player()
	if player == "" {
		return true
	}
	others := slices.DeleteFunc(b[player], func(w callBehind) bool { return w.until <= now || w.entry == c.Entry && w.number == c.Number })
	if b[player] = others; len(others) >= mostBehind {
		return false
	}
	b[player] = append(others, callBehind{c.Entry, c.Number, now + behindLasts})
	return true
}

func (b callsBehind) expire(now time.Duration) {
	maps.DeleteFunc(b, func(_ string, calls []callBehind) bool { return calls[len(calls)-1].until <= now })
}
