package sim

import (
	"cmp"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/google/uuid"

	"tagalong/internal/call"
	"tagalong/internal/tools/history"
)

// group is one that clients use.
type group struct {
	call.Group
	level    call.Level
	written  []*string // the last few values, for a cas to expect
	lastNode *machine
	tokens   []string // the last few that anyone got, for a forger to start from
}

// client is a player, who knows only what the nodes tell it.
type client struct {
	plain bool // as over HTTP with no headers of its own, it tells no time and marks no ID as fresh

	*world
	id       uint64
	entry    *machine
	tokens   map[*group]string
	versions map[*group]uint64
	last     *request // write
	bulk     bool
}

// request is what a client asks for, perhaps many times.
type request struct {
	hidesTime bool
	sent      bool // an attempt has been made
	saved     bool // one has been answered as saved

	*group
	id        string
	method    string
	arg       argument
	watch     bool
	forged    string // the token to send in place of the client's own
	noStandby bool
}

func (r *request) writes() bool { return functions[r.Function].methods[r.method].write }

func (w *world) newClient(entry *machine) *client {
	c := w.stranger()
	w.clients = append(w.clients, c)
	c.id, c.entry = uint64(len(w.clients)), entry
	return c
}

// stranger is a client without a session.
func (w *world) stranger() *client {
	return &client{world: w, tokens: map[*group]string{}, versions: map[*group]uint64{}}
}

func (w *world) unique() int {
	w.serial++
	return w.serial
}

func (w *world) newID() string {
	if w.chance(0.25) {
		return "id" + strconv.Itoa(w.unique())
	}
	return w.timedID(0)
}

// timedID makes a UUIDv7 on a clock that is off by skew.
func (w *world) timedID(skew time.Duration) string {
	var id uuid.UUID
	binary.BigEndian.PutUint64(id[:], uint64(epoch.Add(w.now+skew).UnixMilli())<<16|0x7000)
	binary.BigEndian.PutUint64(id[8:], 1<<63|uint64(w.unique()))
	return id.String()
}

// play makes one call after another, until the time of faults ends.
func (c *client) play() {
	c.plain = c.id%3 == 0
	if c.now >= c.nemesis.until {
		return
	}
	c.bulk = c.id%3 == 0
	if c.chance(c.roam) {
		c.moveTo(pick(c.rand, c.machines...))
	}
	next := func() { c.after(c.upTo(c.pause), c.play) }
	r := c.invent(pick(c.rand, c.groups...), !c.chance(c.reads))
	switch {
	case c.last != nil && c.chance(c.twice/2):
		r = c.last
	case c.chance(c.forge) && len(r.tokens) > 0:
		r.forged = c.forgery(r.group)
	case !r.writes() && c.chance(c.watch):
		r.watch = true
	}
	if r.writes() {
		c.last = r
		c.shareID(r)
		if r.id != "" && c.chance(c.twice/2) {
			c.openWrites++
			c.after(between(c.rand, time.Microsecond, time.Second), func() {
				c.attempt(r, pick(c.rand, c.machines...), c.timeout(), func(call.Reply) { c.openWrites-- })
			})
		}
	}
	if r.watch || c.chance(c.overlap) {
		next()
		next = func() {}
	}
	c.insist(r, next)
}

func (c *client) moveTo(entry *machine) {
	c.entry = entry
	if p := entry.process; p != nil && c.chance(0.5) {
		g := pick(c.rand, c.groups...)
		token := c.tokens[g]
		p.post(func() { p.node.Approach(g.Group, token, call.Caller{}) })
	}
}

func (c *client) timeout() time.Duration { return between(c.rand, 30*time.Millisecond, 2*time.Second) }

// insist retries a request at one entry after another, until it is answered or the client gives up.
func (c *client) insist(r *request, then func()) {
	c.attempt(r, c.entry, c.timeout(), func(reply call.Reply) {
		if isFinal(reply) || r.forged != "" || c.chance(c.giveUp) || c.now >= c.nemesis.until {
			then()
			return
		}
		if c.chance(0.7) {
			c.moveTo(pick(c.rand, c.machines...))
		}
		c.after(between(c.rand, time.Millisecond, 50*time.Millisecond), func() { c.insist(r, then) })
	})
}

// isFinal reports whether a retry would be pointless.
func isFinal(reply call.Reply) bool {
	return reply.Err == nil || reply.Err.Code == call.FunctionError || reply.Err.Code == call.RequestExpired || reply.Err.Code == call.Conflict
}

// invent makes up a call.
func (c *client) invent(g *group, write bool) *request {
	r := &request{group: g, method: functions[g.Function].whole, arg: argument{Limit: 1000}}
	key, n := "k"+strconv.Itoa(c.rand.IntN(c.keys)), 1+c.rand.Int64N(1000)
	switch {
	case write && g.Function == "post":
		r.method, r.arg = c.postCall()
	case write && g.Function == trader:
		r.method, r.arg = c.traderCall(g)
	case write && g.Function == "inventory":
		r.method, r.arg = pick(c.rand, "grant", "spend"), argument{Item: key, N: n}
	case write && g.Function == "score":
		r.method, r.arg = "add", argument{N: n}
	case write && g.Function == "presence":
		r.method, r.arg = pick(c.rand, "update", "update", "update", "leave"), argument{Player: fmt.Sprint("p", c.id), Lat: int64(c.unique())}
	case write:
		r.method, r.arg = pick(c.rand, "put", "put", "put", "add", "add", "cas", "delete"), argument{Key: key}
		value := new(strconv.Itoa(c.unique()) + strings.Repeat(".", c.valueBytes))
		switch r.method {
		case "add":
			r.arg.N = n
		case "put":
			r.arg.Value = value
		case "cas":
			r.arg.Old, r.arg.New = pick(c.rand, append(g.written, nil)...), value
		}
		g.written = recent(g.written, value)
	case g.Function == "kv" && (c.valueBytes > 0 || c.chance(0.6)):
		r.method, r.arg = pick(c.rand, "get", "get", "count"), argument{Key: key}
	}
	if g.level == call.Causal && g.Function == "kv" {
		c.aimAtPot(r)
	}
	if write {
		r.arg.Tag = c.unique()
	}
	// Without an ID the entry mints one, and the client's retry is a new request.
	plain := g.level == call.Causal && (r.method == "put" || r.method == "update") && c.chance(0.4)
	if write && !plain && (g.level == call.Causal || g.Function == "post" || g.Function == trader || c.chance(0.9)) {
		r.id = c.newID()
	}
	return r
}

func recent[T any](list []T, item T) []T {
	return append(slices.Clip(list[max(len(list)-2, 0):]), item)
}

// forgery is a token that no node gave out for this group.
func (c *client) forgery(g *group) string {
	token := pick(c.rand, g.tokens...)
	if other := pick(c.rand, c.groups...); other != g && len(other.tokens) > 0 {
		return pick(c.rand, other.tokens...)
	}
	raw, err := base64.RawURLEncoding.DecodeString(token)
	if err != nil || len(raw) == 0 {
		c.failf("can't forge from token %q: %v", token, err)
	}
	for range 1 + c.rand.IntN(2) {
		raw[c.rand.IntN(len(raw))] += pick[byte](c.rand, 1, 2, 50, 128, 255)
	}
	return base64.RawURLEncoding.EncodeToString(raw)
}

// untold is the Sent of a request that brings no time. One with no Sent is given the true time.
var untold = time.UnixMilli(1)

// attempt sends a request once, records what came of it, and passes that on.
func (c *client) attempt(r *request, entry *machine, timeout time.Duration, then func(call.Reply)) *history.Op {
	req := call.Request{Group: r.Group, Method: r.method, Argument: encode(r.arg), ID: r.id, Session: c.tokens[r.group], Timeout: timeout, NoStandby: r.noStandby, Bulk: c.bulk}
	// A call begins just after whatever ended in the same instant.
	op := &history.Op{Group: r.String(), Client: c.id, ID: r.id, Method: r.method, Argument: req.Argument, Start: history.Time(c.now) + 1, Entry: entry.Name}
	req.FreshID, r.sent = !r.sent && !c.plain && !c.unmarked && functions[r.Function].methods[r.method].write, true
	if r.hidesTime || c.plain {
		req.Sent = untold
	}
	req.NoStandby = req.NoStandby || c.plain && c.otherLevels
	if r.watch {
		req.Watch, req.After, req.Timeout = true, c.versions[r.group], call.WatchWindow+timeout
	}
	if r.forged != "" {
		req.Session, op.Client = r.forged, 0
		c.stats["forged tokens"]++
	}
	who := fmt.Sprint("client", c.id)
	c.tracef(who, "asks %s: %s %s %.80s id=%s", entry.Name, op.Group, op.Method, op.Argument, op.ID)
	// Until its answer comes, and for good if none does, the attempt stands in the record as unanswered.
	op.End, op.Code = op.Start, history.NoAnswer
	c.records = append(c.records, history.Record{Op: op})
	writes, saved := r.writes(), r.saved
	if writes {
		c.openWrites++
	}
	c.send(entry, req, func(reply call.Reply) {
		if writes {
			c.openWrites--
		}
		op.End, op.Code = history.Time(c.now), ""
		op.SetReply(reply)
		if reply.Err != nil {
			c.tracef(who, "gets from %s for %s id=%s: %v, maybe applied: %v", entry.Name, op.Method, op.ID, reply.Err, op.MaybeApplied)
		} else {
			c.tracef(who, "gets from %s for %s id=%s: %.200s node=%s epoch=%d version=%d local=%v", entry.Name, op.Method, op.ID, op.Result, op.Node, op.Epoch, op.Version, op.Local)
		}
		if r.forged != "" && (op.Code == call.BadRequest || op.Code == call.SessionLost) {
			op.Code = call.SessionBehind // the request was not a valid one
		}
		if c.otherLevels {
			c.mustNotDeny(r, saved, reply)
		}
		if op.Code == call.SessionLost {
			c.failf("a session lost a write to %s, whose function has no local keys", r.Group)
		}
		if reply.Err == nil && r.forged == "" {
			c.learn(r, req, reply, time.Duration(op.End-op.Start))
		}
		then(reply)
	})
	return op
}

func (c *client) learn(r *request, req call.Request, reply call.Reply, took time.Duration) {
	c.absorb(reply.Result)
	if reply.Level != r.level || r.writes() != (reply.Saved != 0) || reply.Saved == call.SavedLocal {
		c.failf("%s of %s, which is %s, was answered as %s with saved=%d", r.method, r.Group, r.level, reply.Level, reply.Saved)
	}
	if r.lastNode = c.byName[reply.Node]; r.level == call.Strict && reply.Epoch == 0 {
		c.failf("%s of %s was answered with no epoch", r.method, r.Group)
	}
	if req.Watch {
		c.stats["watches"]++
		// A watch leaves a quarter of its timeout for the answer, and a clock may be 1% fast.
		if window := min(call.WatchWindow, req.Timeout*3/4); reply.Version <= req.After && took < window*99/100 {
			c.failf("a watch of %s after version %d ended in %v with version %d", r.Group, req.After, took, reply.Version)
		}
	}
	if reply.Session != "" {
		c.tokens[r.group], r.tokens = reply.Session, recent(r.tokens, reply.Session)
	}
	c.versions[r.group] = max(c.versions[r.group], reply.Version)
	if r.Function == "post" || r.Function == trader && reply.Saved == call.SavedYes {
		c.post.acknowledged(r.group, r.method, r.arg)
	}
}

// grace is how long past its timeout a running entry may take to answer.
const grace = 500 * time.Millisecond

// send carries a request to an entry and its reply back. It calls then exactly once.
func (w *world) send(entry *machine, req call.Request, then func(call.Reply)) {
	radio := func() time.Duration { return time.Microsecond + w.upTo(time.Millisecond) }
	over, answered, sentAt := false, false, w.now
	if req.Sent.Equal(untold) {
		req.Sent = time.Time{}
	} else if req.Sent.IsZero() {
		req.Sent = epoch.Add(sentAt)
	}
	finish := func(reply call.Reply) {
		if !over {
			over = true
			then(reply)
		}
	}
	silence := call.Reply{Err: &call.Error{Code: history.NoAnswer, MaybeApplied: true}}
	w.after(radio(), func() {
		p := entry.process
		if p == nil {
			finish(silence)
			return
		}
		p.post(func() {
			p.node.Call(req, func(reply call.Reply) {
				if answered {
					w.failf("%s answered %s of %s twice", entry.Name, req.Method, req.Group)
				}
				answered = true
				reply.Result = slices.Clone(reply.Result)
				w.after(radio(), func() { finish(reply) })
				if reply.Err == nil {
					w.mustBeDurable(req, reply)
					w.after(0, func() { w.nemesis.notice(w.byName[reply.Node], moment{replied: true}) })
				}
			})
		})
		p.whenGone = append(p.whenGone, func() { w.after(radio()+time.Millisecond, func() { finish(silence) }) })
		limit := cmp.Or(req.Timeout, call.DefaultTimeout)
		w.after(limit+limit/50+grace, func() {
			if !answered && p.alive() && p.pauses == 0 && max(p.resumedAt, w.wokeAt) < sentAt {
				w.failf("%s left %s of %s unanswered past its timeout of %v", entry.Name, req.Method, req.Group, limit)
			}
			finish(silence)
		})
	})
}

// callAt makes a call that goes unrecorded, and runs the world until it ends.
func (w *world) callAt(entry *machine, req call.Request) call.Reply {
	return outcome(w, func(then func(call.Reply)) { w.send(entry, req, then) })
}

// outcome begins something, and runs the world until it has ended.
func outcome[T any](w *world, begin func(done func(T))) (result T) {
	ended := false
	begin(func(r T) { result, ended = r, true })
	if !w.within(2*call.MaxTimeout, func() bool { return ended }) {
		w.failf("stuck: an operation never ended")
	}
	return result
}
