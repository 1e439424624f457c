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
	what     string // fills it
	limit    int64
	used     atomic.Int64
	refusals players.Streak
}

// take reserves n bytes. One request may exceed an empty budget, or a small node could never take a large one.
func (b *budget) take(n int) bool { return b.takeWithin(n, b.limit) }

func (b *budget) takeWithin(n int, limit int64) bool {
	if used := b.used.Add(int64(n)); used > limit && used > int64(n) {
		b.give(n)
		return false
	}
	return true
}

func (b *budget) takeLarge(n int) *call.Error {
	if !b.takeWithin(n, b.limit/4*3) {
		return b.errFull()
	}
	return nil
}

func (b *budget) give(n int) { b.used.Add(-int64(n)) }

func (b *budget) errFull() *call.Error {
	return call.Errorf(call.Overloaded, "%s fill the %d MiB that this node has for them", b.what, b.limit>>20)
}

// A holding is the part of a budget that a buffer has.
type holding struct {
	from  *budget
	bytes int
}

// resize changes nothing if there is no room.
func (h *holding) resize(from *budget, n int) bool {
	switch {
	case n == h.bytes && (n == 0 || from == h.from):
		return true
	case from != h.from && from.take(n):
		h.release()
	case from == h.from && n < h.bytes:
		from.give(h.bytes - n)
	case from != h.from || !from.take(n-h.bytes):
		return false
	}
	h.from, h.bytes = from, n
	return true
}

func (h *holding) release() {
	if h.bytes > 0 {
		h.from.give(h.bytes)
	}
	*h = holding{}
}

// An account charges memory to one of the node's budgets and, unless it is the admin's, to a player.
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
		err := a.node.errFull()
		if n > smallCallBytes { // a few callers can fill it with such calls, and then take turns
			return err
		}
		return a.node.refusals.Refuse(err, time.Now(), time.Second)
	}
	return nil
}

// in gives the same payer's account in another budget.
func (a account) in(b *budget) account { return account{b, a.player} }

// takeLarge leaves a quarter of the budget to what is small. It lets a player pass its share once, or the largest result would never fit.
func (a account) takeLarge(n int) *call.Error {
	if a.player == nil {
		return a.node.takeLarge(n)
	}
	return a.takeLargeFrom(&a.player.Held, n)
}

// takeUpload is takeLarge for a message that has begun to come.
func (a account) takeUpload(n int) *call.Error {
	if a.player == nil {
		return a.node.takeLarge(n)
	}
	return a.takeLargeFrom(&a.player.Uploading, n)
}

func (a account) giveUpload(n int) {
	if a.node.give(n); a.player != nil {
		a.player.Uploading.Add(-int64(n))
	}
}

func (a account) takeLargeFrom(share *atomic.Int64, n int) (err *call.Error) {
	if share.Add(int64(n)) > int64(playerBytes+n) {
		err = errShareIsFull()
	} else {
		err = a.node.takeLarge(n)
	}
	if err != nil {
		share.Add(-int64(n))
	}
	return err
}

// overdraw takes from that last quarter, up to a level, whatever the player holds. The caller bounds how much.
func (a account) overdraw(n int, level int64) bool {
	fits := a.node.takeWithin(n, level)
	if fits && a.player != nil {
		a.player.Held.Add(int64(n))
	}
	return fits
}

func (a account) give(n int) {
	a.node.give(n)
	a.giveShare(n)
}

// takeShare charges the player alone.
func (a account) takeShare(n int) *call.Error {
	if a.player != nil && a.player.Held.Add(int64(n)) > playerBytes {
		a.giveShare(n)
		return errShareIsFull()
	}
	return nil
}

func errShareIsFull() *call.Error {
	return call.Errorf(call.Overloaded, "this player's sockets, watches, calls and unread answers fill its share of the node")
}

func (a account) giveShare(n int) {
	if a.player != nil {
		a.player.Held.Add(-int64(n))
	}
}
