package api

import (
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

// allocated is the most memory that the allocator takes for n bytes.
func allocated(n int) int {
	const page = 8 << 10
	return min(n+n/5, (n+page-1)/page*page)
}

// socketOverhead is what a socket's call takes beside the lengths of its fields.
func socketOverhead(req *call.Request) int {
	return socketCallBytes + allocated(len(req.Argument)) - len(req.Argument) + allocated(len(req.Session)) - len(req.Session)
}

// An account charges memory to a payer in one of the node's budgets and, if that is a player, to its share.
type account struct {
	stakeholder
	node   *budget
	player *players.Allowance
}

// strangerOn gives the account of a connection that has no standing token. A request that came through no Listener has no connection.
func (s *Server) strangerOn(conn *clientConn) account {
	if conn == nil {
		return account{node: &s.requests}
	}
	return conn.asStranger()
}

func (c *clientConn) asStranger() account {
	return account{stakeholder: stakeholder{payer{stranger: c}, c}, node: &c.listener.strangers}
}

// in gives the same payer's account in another budget. Strangers have only their own.
func (a account) in(b *budget) account {
	if a.stranger == nil {
		a.node = b
	}
	return a
}

// on gives the account for bytes that the close of a connection would free, or with nil for those that outlast it.
func (a account) on(conn *clientConn) account {
	a.conn = conn
	return a
}

// lasting gives the account for work that may rightly take long. Only a player's connection is closed for that.
func (a account) lasting() account {
	if a.role != player {
		a.conn = nil
	}
	return a
}

func (a account) take(n int) *call.Error {
	if err := a.takeShare(n); err != nil {
		return err
	}
	if !a.node.take(a.stakeholder, n) {
		a.giveShare(n)
		err := a.node.errFull()
		if n > smallCallBytes { // a few callers can fill it with such calls, and then take turns
			return err
		}
		return a.node.refusals.Refuse(err, time.Now(), time.Second)
	}
	return nil
}

// takeAnswer lets a player pass its share once, or the largest result would never fit.
func (a account) takeAnswer(n int) (err *call.Error) {
	if a.player != nil && a.player.Held.Add(int64(n)) > int64(playerBytes+n) {
		err = errShareIsFull()
	} else if !a.node.take(a.stakeholder, n) {
		err = a.node.errFull()
	}
	if err != nil {
		a.giveShare(n)
	}
	return err
}

// overdraw takes up to a level, whatever the payer holds. The caller bounds how much.
func (a account) overdraw(n int, level int64) bool {
	fits := a.node.takeWithin(a.stakeholder, n, level)
	if fits && a.player != nil {
		a.player.Held.Add(int64(n))
	}
	return fits
}

func (a account) give(n int) {
	if n > 0 {
		a.node.give(a.stakeholder, n)
		a.giveShare(n)
	}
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

// A holding is the part of a budget that a buffer has. It is outside a player's share, since a buffer that finds no room ends its connection.
type holding struct {
	from  account
	bytes int
}

// resize changes nothing if there is no room.
func (h *holding) resize(from account, n int) bool {
	from.player = nil
	switch {
	case n == 0 || from == h.from && n <= h.bytes:
		h.from.give(h.bytes - n)
	case from == h.from && from.node.take(from.stakeholder, n-h.bytes):
	case from != h.from && from.node.take(from.stakeholder, n):
		h.from.give(h.bytes)
	default:
		return false
	}
	h.from, h.bytes = from, n
	return true
}

func (h *holding) release() { h.resize(account{}, 0) }
