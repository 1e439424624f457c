package api

import (
	"sync/atomic"
	"time"

	"tagalong/internal/api/players"
	"tagalong/internal/call"
)

// What things cost in memory beside their payloads, roughly.
const (
	httpCallBytes   = 12 << 10 // with its connection's buffers
	socketCallBytes = 2 << 10
	socketBytes     = 16 << 10

	smallCallBytes = 2 * httpCallBytes
)

// One player may hold this much of a node, so that none can crowd the others out.
// A socket and a watch count for more than their memory, because they last.
const (
	playerBytes       = 8 << 20
	playerSocketBytes = 256 << 10
	playerWatchBytes  = 64 << 10
)

// A budget bounds bytes in use.
type budget struct {
	limit    int64
	used     atomic.Int64
	refusals players.Streak
}

// take reserves n bytes. One request may exceed an empty budget, or a small node could never take a large one.
func (b *budget) take(n int) bool {
	if used := b.used.Add(int64(n)); used > b.limit && used > int64(n) {
		b.give(n)
		return false
	}
	return true
}

func (b *budget) give(n int) { b.used.Add(-int64(n)) }

// An account charges memory to the node's budget for requests and, unless it is the admin's, to a player.
type account struct {
	node   *budget
	player *players.Allowance
}

func (a account) take(n int) *call.Error {
	if err := a.takeShare(n); err != nil {
		return err
	}
	if !a.node.take(n) {
		a.giveShare(n)
		err := call.Errorf(call.Overloaded, "requests in flight fill the %d MiB that this node has for them", a.node.limit>>20)
		if n > smallCallBytes { // a few callers can fill it with such calls, and then take turns
			return err
		}
		return a.node.refusals.Refuse(err, time.Now(), time.Second)
	}
	return nil
}

// force counts bytes that exist already.
func (a account) force(n int) { a.give(-n) }

func (a account) give(n int) {
	a.node.give(n)
	a.giveShare(n)
}

// takeShare charges the player alone.
func (a account) takeShare(n int) *call.Error {
	if a.player != nil && a.player.Held.Add(int64(n)) > playerBytes {
		a.giveShare(n)
		return call.Errorf(call.Overloaded, "this player's sockets, watches, calls and unread answers fill its share of the node")
	}
	return nil
}

func (a account) giveShare(n int) {
	if a.player != nil {
		a.player.Held.Add(-int64(n))
	}
}
