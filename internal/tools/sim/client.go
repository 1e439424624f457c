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
	"tagalong/internal/node/mutant"
	"tagalong/internal/tools/history"
)

// TrackedGroup is one that clients use.
type TrackedGroup struct {
	call.Group
	Level    call.Level
	written  []*string // the last few values, for a cas to expect
	lastNode *Machine
	tokens   []string // the last few that anyone got, for a forger to start from
}

// Client is a player, who knows only what the nodes tell it.
type Client struct {
	plain bool // as over HTTP with no headers of its own, it tells no time and marks no ID as fresh

	*World
	id       uint64
	Entry    *Machine
	Tokens   map[*TrackedGroup]string
	versions map[*TrackedGroup]uint64
	last     *Request // write
	Bulk     bool
}

// Request is what a client asks for, perhaps many times.
type Request struct {
	HidesTime bool
	sent      bool // an attempt has been made
	saved     bool // one has been answered as saved

	*TrackedGroup
	ID        string
	Method    string
	Arg       Argument
	Watch     bool
	Forged    string // the token to send in place of the client's own
	NoStandby bool
}

func (r *Request) writes() bool { return Functions[r.Function].Methods[r.Method].Write }

func (w *World) NewClient(entry *Machine) *Client {
	c := w.Stranger()
	w.Clients = append(w.Clients, c)
	c.id, c.Entry = uint64(len(w.Clients)), entry
	return c
}

// Stranger is a client without a session.
func (w *World) Stranger() *Client {
	return &Client{World: w, Tokens: map[*TrackedGroup]string{}, versions: map[*TrackedGroup]uint64{}}
}

func (w *World) Unique() int {
	w.Serial++
	return w.Serial
}

func (w *World) NewID() string {
	if w.Chance(0.25) {
		return "id" + strconv.Itoa(w.Unique())
	}
	return w.TimedID(0)
}

// TimedID makes a UUIDv7 on a clock that is off by skew.
func (w *World) TimedID(skew time.Duration) string {
	var id uuid.UUID
	binary.BigEndian.PutUint64(id[:], uint64(Epoch.Add(w.Now+skew).UnixMilli())<<16|0x7000)
	binary.BigEndian.PutUint64(id[8:], 1<<63|uint64(w.Unique()))
	return id.String()
}

// Play makes one call after another, until the time of faults ends.
func (c *Client) Play() {
	c.plain = c.id%3 == 0
	if c.Now >= c.Nemesis.Until {
		return
	}
	c.Bulk = c.id%3 == 0
	if c.Chance(c.Roam) {
		c.moveTo(Pick(c.Rand, c.Machines...))
	}
	next := func() { c.After(c.UpTo(c.Pause), c.Play) }
	r := c.Invent(Pick(c.Rand, c.Groups...), !c.Chance(c.Reads))
	switch {
	case c.last != nil && c.Chance(c.twice/2):
		r = c.last
	case c.Chance(c.forge) && len(r.tokens) > 0:
		r.Forged = c.forgery(r.TrackedGroup)
	case !r.writes() && c.Chance(c.watch):
		r.Watch = true
	}
	if r.writes() {
		c.last = r
		c.shareID(r)
		if r.ID != "" && c.Chance(c.twice/2) {
			c.openWrites++
			c.After(Between(c.Rand, time.Microsecond, time.Second), func() {
				c.Attempt(r, Pick(c.Rand, c.Machines...), c.timeout(), func(call.Reply) { c.openWrites-- })
			})
		}
	}
	if r.Watch || c.Chance(c.overlap) {
		next()
		next = func() {}
	}
	c.insist(r, next)
}

func (c *Client) moveTo(entry *Machine) {
	c.Entry = entry
	if p := entry.Process; p != nil && c.Chance(0.5) {
		g := Pick(c.Rand, c.Groups...)
		token := c.Tokens[g]
		p.postExpress(func() { p.Node.Approach(g.Group, token, call.Caller{}) })
	}
}

func (c *Client) timeout() time.Duration { return Between(c.Rand, 30*time.Millisecond, 2*time.Second) }

// insist retries a request at one entry after another, until it is answered or the client gives up.
func (c *Client) insist(r *Request, then func()) {
	c.Attempt(r, c.Entry, c.timeout(), func(reply call.Reply) {
		if IsFinal(reply) || r.Forged != "" || c.Chance(c.giveUp) || c.Now >= c.Nemesis.Until {
			then()
			return
		}
		if c.Chance(0.7) {
			c.moveTo(Pick(c.Rand, c.Machines...))
		}
		c.After(Between(c.Rand, time.Millisecond, 50*time.Millisecond), func() { c.insist(r, then) })
	})
}

// IsFinal reports whether a retry would be pointless.
func IsFinal(reply call.Reply) bool {
	return reply.Err == nil || reply.Err.Code == call.FunctionError || reply.Err.Code == call.RequestExpired || reply.Err.Code == call.Conflict
}

// Invent makes up a call.
func (c *Client) Invent(g *TrackedGroup, write bool) *Request {
	r := &Request{TrackedGroup: g, Method: Functions[g.Function].Whole, Arg: Argument{Limit: 1000}}
	key, n := "k"+strconv.Itoa(c.Rand.IntN(c.Keys)), 1+c.Rand.Int64N(1000)
	switch {
	case write && g.Function == "post":
		r.Method, r.Arg = c.postCall()
	case write && g.Function == trader:
		r.Method, r.Arg = c.traderCall(g)
	case write && g.Function == "inventory":
		r.Method, r.Arg = Pick(c.Rand, "grant", "spend"), Argument{Item: key, N: n}
	case write && g.Function == "score":
		r.Method, r.Arg = "add", Argument{N: n}
	case write && g.Function == "presence":
		r.Method, r.Arg = Pick(c.Rand, "update", "update", "update", "leave"), Argument{Player: fmt.Sprint("p", c.id), Lat: int64(c.Unique())}
	case write:
		r.Method, r.Arg = Pick(c.Rand, "put", "put", "put", "add", "add", "cas", "delete"), Argument{Key: key}
		value := new(strconv.Itoa(c.Unique()) + strings.Repeat(".", c.ValueBytes))
		switch r.Method {
		case "add":
			r.Arg.N = n
		case "put":
			r.Arg.Value = value
		case "cas":
			r.Arg.Old, r.Arg.New = Pick(c.Rand, append(g.written, nil)...), value
		}
		g.written = recent(g.written, value)
	case g.Function == "kv" && (c.ValueBytes > 0 || c.Chance(0.6)):
		r.Method, r.Arg = Pick(c.Rand, "get", "get", "count"), Argument{Key: key}
	}
	if g.Level == call.Causal && g.Function == "kv" {
		c.aimAtPot(r)
	}
	if write {
		r.Arg.Tag = c.Unique()
	}
	// Without an ID the entry mints one, and the client's retry is a new request.
	plain := g.Level == call.Causal && (r.Method == "put" || r.Method == "update") && c.Chance(0.4)
	if write && !plain && (g.Level == call.Causal || g.Function == "post" || g.Function == trader || c.Chance(0.9)) {
		r.ID = c.NewID()
	}
	return r
}

func recent[T any](list []T, item T) []T {
	return append(slices.Clip(list[max(len(list)-2, 0):]), item)
}

// forgery is a token that no node gave out for this group.
func (c *Client) forgery(g *TrackedGroup) string {
	token := Pick(c.Rand, g.tokens...)
	if other := Pick(c.Rand, c.Groups...); other != g && len(other.tokens) > 0 {
		return Pick(c.Rand, other.tokens...)
	}
	raw, err := base64.RawURLEncoding.DecodeString(token)
	if err != nil || len(raw) == 0 {
		c.Failf("can't forge from token %q: %v", token, err)
	}
	for range 1 + c.Rand.IntN(2) {
		raw[c.Rand.IntN(len(raw))] += Pick[byte](c.Rand, 1, 2, 50, 128, 255)
	}
	return base64.RawURLEncoding.EncodeToString(raw)
}

// Untold is the Sent of a request that brings no time. One with no Sent is given the true time.
var Untold = time.UnixMilli(1)

// Attempt sends a request once, records what came of it, and passes that on.
func (c *Client) Attempt(r *Request, entry *Machine, timeout time.Duration, then func(call.Reply)) *history.Op {
	req := call.Request{Group: r.Group, Method: r.Method, Argument: Encode(r.Arg), ID: r.ID, Session: c.Tokens[r.TrackedGroup], Timeout: timeout, NoStandby: r.NoStandby, Bulk: c.Bulk}
	// A call begins just after whatever ended in the same instant.
	op := &history.Op{Group: r.String(), Client: c.id, ID: r.ID, Method: r.Method, Argument: req.Argument, Start: history.Time(c.Now) + 1, Entry: entry.Name}
	req.FreshID, r.sent = !r.sent && !c.plain && !c.Unmarked && Functions[r.Function].Methods[r.Method].Write, true
	if r.HidesTime || c.plain {
		req.Sent = Untold
	}
	req.NoStandby = req.NoStandby || c.plain && c.otherLevels
	if r.Watch {
		req.Watch, req.After, req.Timeout = true, c.versions[r.TrackedGroup], call.WatchWindow+timeout
	}
	if r.Forged != "" {
		req.Session, op.Client = r.Forged, 0
		c.Stats["forged tokens"]++
	}
	who := fmt.Sprint("client", c.id)
	c.Tracef(who, "asks %s: %s %s %.80s id=%s", entry.Name, op.Group, op.Method, op.Argument, op.ID)
	// Until its answer comes, and for good if none does, the attempt stands in the record as unanswered.
	op.End, op.Code = op.Start, history.NoAnswer
	c.Records = append(c.Records, history.Record{Op: op})
	writes, saved := r.writes(), r.saved
	if writes {
		c.openWrites++
	}
	c.Send(entry, req, func(reply call.Reply) {
		if writes {
			c.openWrites--
		}
		op.End, op.Code = history.Time(c.Now), ""
		told := reply // which stays the node's word on this attempt alone
		told.Sole = req.Sole() || mutant.On("a node speaks for a request's other attempts")
		told.Err = told.Told()
		op.SetReply(told)
		if c.otherLevels {
			c.mustNotDeny(r, saved, reply)
		}
		if reply.Err != nil {
			c.Tracef(who, "gets from %s for %s id=%s: %v, maybe applied: %v", entry.Name, op.Method, op.ID, reply.Err, op.MaybeApplied)
		} else {
			c.Tracef(who, "gets from %s for %s id=%s: %.200s node=%s epoch=%d version=%d local=%v", entry.Name, op.Method, op.ID, op.Result, op.Node, op.Epoch, op.Version, op.Local)
		}
		if r.Forged != "" && (op.Code == call.BadRequest || op.Code == call.SessionLost) {
			op.Code = call.SessionBehind // the request was not a valid one
		}
		if op.Code == call.SessionLost {
			c.Failf("a session lost a write to %s, whose function has no local keys", r.Group)
		}
		if reply.Err == nil && r.Forged == "" {
			c.learn(r, req, reply, time.Duration(op.End-op.Start))
		}
		then(reply)
	})
	return op
}

func (c *Client) learn(r *Request, req call.Request, reply call.Reply, took time.Duration) {
	c.absorb(reply.Result)
	if reply.Level != r.Level || r.writes() != (reply.Saved != 0) || reply.Saved == call.SavedLocal {
		c.Failf("%s of %s, which is %s, was answered as %s with saved=%d", r.Method, r.Group, r.Level, reply.Level, reply.Saved)
	}
	if r.lastNode = c.ByName[reply.Node]; r.Level == call.Strict && reply.Epoch == 0 {
		c.Failf("%s of %s was answered with no epoch", r.Method, r.Group)
	}
	if req.Watch {
		c.Stats["watches"]++
		// A watch leaves a quarter of its timeout for the answer, and a clock may be 1% fast.
		if window := min(call.WatchWindow, req.Timeout*3/4); reply.Version <= req.After && took < window*99/100 {
			c.Failf("a watch of %s after version %d ended in %v with version %d", r.Group, req.After, took, reply.Version)
		}
	}
	if reply.Session != "" {
		c.Tokens[r.TrackedGroup], r.tokens = reply.Session, recent(r.tokens, reply.Session)
	}
	c.versions[r.TrackedGroup] = max(c.versions[r.TrackedGroup], reply.Version)
	if r.Function == "post" || r.Function == trader && reply.Saved == call.SavedYes {
		c.Post.acknowledged(r.TrackedGroup, r.Method, r.Arg)
	}
}

// grace is how long past its timeout a running entry may take to answer.
const grace = 500 * time.Millisecond

// Send carries a request to an entry and its reply back. It calls then exactly once.
func (w *World) Send(entry *Machine, req call.Request, then func(call.Reply)) {
	radio := func() time.Duration { return time.Microsecond + w.UpTo(time.Millisecond) }
	over, answered, sentAt := false, false, w.Now
	if req.Sent.Equal(Untold) {
		req.Sent = time.Time{}
	} else if req.Sent.IsZero() {
		req.Sent = Epoch.Add(sentAt)
	}
	finish := func(reply call.Reply) {
		if !over {
			over = true
			then(reply)
		}
	}
	silence := call.Reply{Err: &call.Error{Code: history.NoAnswer, MaybeApplied: true}}
	w.After(radio(), func() {
		p := entry.Process
		if p == nil {
			finish(silence)
			return
		}
		p.postExpress(func() {
			p.Node.Call(req, func(reply call.Reply) {
				if answered {
					w.Failf("%s answered %s of %s twice", entry.Name, req.Method, req.Group)
				}
				answered = true
				p.workToAnswer()
				reply.Result = slices.Clone(reply.Result)
				w.After(radio(), func() { finish(reply) })
				if reply.Err == nil {
					w.mustBeDurable(req, reply)
					w.After(0, func() { w.Nemesis.notice(w.ByName[reply.Node], moment{replied: true}) })
				}
			})
		})
		p.whenGone = append(p.whenGone, func() { w.After(radio()+time.Millisecond, func() { finish(silence) }) })
		limit := cmp.Or(req.Timeout, call.DefaultTimeout)
		w.After(limit+limit/50+grace, func() {
			if !answered && p.alive() && p.pauses == 0 && max(p.resumedAt, w.WokeAt) < sentAt {
				w.Failf("%s left %s of %s unanswered past its timeout of %v", entry.Name, req.Method, req.Group, limit)
			}
			finish(silence)
		})
	})
}

// CallAt makes a call that goes unrecorded, and runs the world until it ends.
func (w *World) CallAt(entry *Machine, req call.Request) call.Reply {
	return Outcome(w, func(then func(call.Reply)) { w.Send(entry, req, then) })
}

// Outcome begins something, and runs the world until it has ended.
func Outcome[T any](w *World, begin func(done func(T))) (result T) {
	ended := false
	begin(func(r T) { result, ended = r, true })
	if !w.Within(2*call.MaxTimeout, func() bool { return ended }) {
		w.Failf("stuck: an operation never ended")
	}
	return result
}
