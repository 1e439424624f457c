package client

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"tagalong/internal/call"
)

const (
	maxUnsaved   = 1024 // in one Client
	maxReceipts  = 8    // for one write
	resendEvery  = time.Second
	resendWithin = time.Second
)

// An unsavedWrite was acknowledged by a cut-off site alone, and would be lost with that site's disk.
type unsavedWrite struct {
	request    Request
	serial     uint64 // of its call
	session    string // what the write depends on
	receipts   []receipt
	token      string // of its first answer on the connection that holds it
	link       *link  // where it is held
	connection *connection
}

// A receipt is the token of a local answer.
type receipt struct{ node, token string }

// noteReceipt keeps two for each node at most: a site gives the same run on each new connection, unless it has lost its disk.
func (w *unsavedWrite) noteReceipt(got receipt) {
	same := func(r receipt) bool { return r.node == got.node }
	if first := slices.IndexFunc(w.receipts, same); first >= 0 {
		w.receipts = append(w.receipts[:first+1], slices.DeleteFunc(w.receipts[first+1:], same)...)
	}
	if len(w.receipts) < maxReceipts {
		w.receipts = append(w.receipts, got)
	}
}

// covering gives what the next write must follow. A site that has run this one may yet commit it, though another has refused it.
func (w *unsavedWrite) covering(last *Reply) string {
	past := cmp.Or(last.Session, w.session)
	if last.Err != nil {
		for _, got := range w.receipts {
			past = merge(past, "", got.token)
		}
	}
	return past
}

// unsavedWrites are one group's, in order.
//
// A call must see them, so it goes only to an entry that has confirmed them on the connection that it will use.
// Otherwise it waits for a pass, which sends them to that entry one at a time.
type unsavedWrites struct {
	writes  []*unsavedWrite
	waiting []*operation
	passing bool
	urgent  bool          // someone waits for them to be saved
	triedAt *link         // in the last pass
	timer   *time.Timer   // for the next pass that no call asks for
	over    chan struct{} // closed when all are saved, or the Client has closed
}

// keep remembers a write that was saved only locally.
func (c *Client) keep(op *operation, a *attempt, reply *call.Reply, from *connection) {
	g := op.group
	if g.unsaved == nil {
		g.unsaved = &unsavedWrites{over: make(chan struct{})}
		g.unsaved.timer = time.AfterFunc(resendEvery, func() { c.resendUnasked(g) })
	}
	u := g.unsaved
	i := slices.IndexFunc(u.writes, func(w *unsavedWrite) bool { return w.request.ID == op.request.ID })
	if i < 0 {
		request := op.request
		request.Timeout, request.Once = withTimeToCarry(resendWithin, &request), true
		past := g.handover.causesOf(&a.request)
		if op.nonce != 0 && g.line.saved != "" {
			past = merge(past, "", g.line.saved)
		}
		// Unordered writes may be answered in another order than their calls.
		for i = len(u.writes); i > 0 && u.writes[i-1].serial > op.serial; {
			i--
		}
		u.writes = slices.Insert(u.writes, i, &unsavedWrite{request: request, serial: op.serial, session: past})
		c.unsaved++
	}
	w := u.writes[i]
	if w.link != a.link || w.connection != from {
		w.noteReceipt(receipt{reply.Node, reply.Session})
		w.link, w.connection, w.token = a.link, from, reply.Session
	}
}

// full reports whether the Client may take no more writes to a group.
func (c *Client) full(g *group) bool { return c.unsaved >= maxUnsaved && g.unsaved != nil }

func (u *unsavedWrites) end() {
	u.timer.Stop()
	close(u.over)
}

func (u *unsavedWrites) firstAbsent(r *route) int {
	return slices.IndexFunc(u.writes, func(w *unsavedWrite) bool { return w.link != r.link || w.connection != r.connection() })
}

func (u *unsavedWrites) allAt(r *route) bool { return u.firstAbsent(r) < 0 }

// beginPass goes on from where the last pass to this connection has stopped. If that holds them all, it asks whether they are saved by now.
func (c *Client) beginPass(g *group, r *route) {
	u := g.unsaved
	u.passing = true
	if i := u.firstAbsent(r); i > 0 {
		c.resend(g, r.link, i, u.writes[i-1].token)
	} else {
		c.resend(g, r.link, 0, "")
	}
}

// holdBack makes an operation wait if its group's unsaved writes aren't known to be at the entry.
func (c *Client) holdBack(op *operation, r *route) bool {
	u := op.group.unsaved
	// Plain HTTP can't tell a restarted entry from the same one, so there each call asks.
	if u == nil || u.allAt(r) && (!c.pool.plain || op.clearedAt == r.link) {
		return false
	}
	if !slices.Contains(u.waiting, op) {
		u.waiting = append(u.waiting, op)
	}
	if !u.passing {
		c.beginPass(op.group, r)
	}
	return true
}

func (c *Client) resendUnasked(g *group) {
	c.mu.Lock()
	defer c.unlock()
	if c.closed {
		return
	}
	c.heed()
	if u := g.unsaved; u != nil && !u.passing {
		if r := c.pickForPass(g); r != nil {
			c.beginPass(g, r)
		} else {
			u.timer.Reset(resendEvery)
		}
	}
}

// pickForPass usually leaves unsaved writes at their site. In a flush it takes the entries in turn, since another may save them.
func (c *Client) pickForPass(g *group) *route {
	if u := g.unsaved; u.urgent {
		tried := cmp.Or(u.triedAt, u.writes[0].link)
		if other, _ := c.pick(g, nil, func(l *link) bool { return l == tried }); other != nil {
			return other
		}
	}
	usual, _ := c.pick(g, nil, nil)
	return usual
}

// resend goes on with a pass from the i-th write. Each carries the token of the one before, which keeps their order,
// and its receipts, so that the new answer stands in for the old ones in the session.
func (c *Client) resend(g *group, l *link, i int, previous string) {
	u, r := g.unsaved, c.routeTo(l)
	if i == len(u.writes) || i > 0 && r != nil && u.allAt(r) {
		c.endPass(g, l, nil)
		return
	}
	if r == nil {
		c.endPass(g, l, call.Errorf(Unavailable, "the client has left %s", l.label()))
		return
	}
	w := u.writes[i]
	op := &operation{request: w.request, resend: w}
	op.done = func(reply Reply, _ error) {
		c.mu.Lock()
		defer c.unlock()
		i := slices.Index(u.writes, w)
		if reply.Err == nil && reply.Saved == 0 {
			reply.Err = call.Errorf(NotFound, "a deploy has made its method a read")
		}
		switch {
		case c.closed:
		case reply.Err != nil && reply.Err.Code == SessionLost && reply.Session != w.session:
			g.takeInResent()
			w.session = reply.Session // what it had seen is gone, but the write itself must not be
			c.resend(g, l, i, "")
		case reply.Err != nil && (op.curable(reply.Err) || reply.Err.Code == Unauthenticated):
			c.endPass(g, l, reply.Err)
		case reply.Saved == SavedLocal:
			c.resend(g, l, i+1, reply.Session)
		default: // saved, or refused for good: if the first site's disk survives, it counts all the same
			if reply.Err != nil {
				c.refused = append(c.refused, call.Errorf(reply.Err.Code, "write %s to %v, saved only locally, was refused when sent again: %s", w.request.ID, w.request.group(), reply.Err.Detail))
			}
			u.writes = slices.Delete(u.writes, i, i+1)
			c.unsaved--
			// A later pass will begin without this write. A token that was set aside goes with it anyway.
			if before := w.covering(&reply); i < len(u.writes) && before != "" && (reply.Err != nil || g.resent == "") {
				u.writes[i].session = merge(u.writes[i].session, "", before)
			}
			c.resend(g, l, i, cmp.Or(reply.Session, previous))
		}
	}
	if c.enlist(op) {
		past := g.sessionAt(l, w.session)
		if previous != "" {
			past = merge(past, "", previous)
		}
		op.send(r, strings.Join(append([]string{past}, w.markedReceipts()...), ","))
	}
}

func (c *Client) endPass(g *group, l *link, failure *Error) {
	u := g.unsaved
	waiting := u.waiting
	u.passing, u.waiting, u.triedAt = false, nil, l
	if failure == nil {
		g.mendings++
	}
	if len(u.writes) == 0 {
		u.end()
		g.unsaved = nil
	} else {
		u.timer.Reset(resendEvery)
	}
	for _, op := range waiting {
		switch {
		case op.finished:
		case failure != nil:
			op.failedAt = l
			op.setback(nil, failure)
		default:
			op.clearedAt, op.failedAt = l, nil
			op.try()
		}
	}
}

// recoverSession reports whether to try again after word that the session names a write which is gone. If that is one that the
// Client has kept, sending it again makes the session whole. Otherwise the Client goes on from the given token, and says so once.
func (op *operation) recoverSession(a *attempt, remains string) bool {
	g := op.group
	switch {
	case op.resend != nil:
		return false
	case g.handover.mend(op.request.ID, remains):
		return true
	case g.resent != "":
		g.takeInResent()
		g.mendings++
		return true
	case g.unsaved != nil && !op.repaired:
		for _, w := range g.unsaved.writes {
			w.link, w.connection = nil, nil
		}
		op.repaired = true
		return true
	case a.mendings != g.mendings && a.session != g.session:
		return true
	case op.givenUp: // its successor will be told
		return false
	}
	g.session = merge(g.session, a.session, remains)
	g.mendings++
	if g.losses++; op.push == nil {
		g.noteFailed()
	}
	return op.push != nil
}

// noteFailed notes that a call fails for the losses so far.
func (g *group) noteFailed() { g.failed, g.told = g.losses, g.losses }

// failsForLoss ends a call if a watch has taken a loss out of the session, so that no entry would tell it.
// A given-up write ends after any loss, since it would run without what it had seen.
func (op *operation) failsForLoss() bool {
	g := op.group
	if g.failed == g.losses && (!op.givenUp || op.losses == g.losses) || op.push != nil || op.callOff {
		return false
	}
	if !op.givenUp { // whose successor will be told
		g.noteFailed()
	}
	op.fail(call.Errorf(SessionLost, "a write that this session made or saw is gone"))
	return true
}
