package client

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/session"
)

const (
	// An entry is told of the groups that are followed or were used this lately, up to this many.
	recentUse     = 5 * time.Minute
	maxApproaches = 32
	never         = -time.Duration(1 << 62)
)

// A group is what a Client remembers of one.
type group struct {
	session     string
	ids         risingIDs
	used        time.Duration // on the Pool's monotonic clock
	pausedUntil time.Duration // the same; an overloaded node has asked for no calls before
	site        *link         // the entry that gave a causal group's last token
	takenOverMs int64         // when the Client first met it, or was last given a session. A predecessor's IDs are older
	line        line
	detour      detour
	watches     []*operation
	losses      uint32 // times that the session has gone on without a lost write
	failed      uint32 // of those, the ones that a call has failed for
	told        uint32 // of those, the ones that a call or a watch has told
	giveUps     uint32 // of those, the ones that the Client chose
	leavings    uint32 // times that it has stopped waiting for its site
	level       Level  // zero until an answer has told it
	causal      bool
	tied        bool // other entries may be unable to meet the token
	insists     bool // on the site although it is called silent: it has answered since, or another entry has been behind
	followed    bool
	givesUp     bool // see GiveUpWhenBehind

	localLosses   uint32 // of the losses, those that took local writes
	flushedLosses uint32 // of those, the ones that a Flush has reported
}

func (c *Client) group(name call.Group) *group {
	g := c.groups[name]
	if g == nil {
		if c.groups == nil {
			c.groups = map[call.Group]*group{}
		}
		g = &group{used: never, takenOverMs: c.pool.web.clock.now().UnixMilli()}
		c.groups[name] = g
	}
	return g
}

// ownerRunsWrites reports whether the group is known to have no site that could take a write.
func (g *group) ownerRunsWrites() bool { return g.level == Strict || g.level == Bounded }

// absorb takes in what a reply says about its group.
func (c *Client) absorb(g *group, a *attempt, reply *call.Reply) {
	g.level = cmp.Or(reply.Level, g.level)
	if reply.Err != nil && reply.Err.Code == SessionBehind {
		g.tied, g.insists = true, true
		return
	}
	if reply.Session == "" || reply.Err != nil && reply.Err.Code == SessionLost {
		return
	}
	if reply.Level == Strict { // whose token is only a route
		g.session = reply.Session
		return
	}
	g.session, a.session = advance(g.session, a.session, reply.Session), reply.Session
	if reply.Level == Causal {
		state := c.conditionOf(a.link)
		g.causal, g.site, g.insists = true, a.link, state == silent
		g.tied = g.unsaved() || a.leavings == g.leavings && (state == cutOff || state == silent)
	}
}

// strands reports whether taking an answer could leave a session that no entry serves until a cut heals, or that the player has left behind.
// The first needs two calls that overlap, and are answered on both sides of the cut.
func (g *group) strands(a *attempt, reply *call.Reply) bool {
	if reply.Session == "" || reply.Err != nil && reply.Err.Code == SessionLost {
		return false
	}
	overtaken := g.site != nil && g.site != a.link && g.session != a.session
	if session.NamesSheet(reply.Session) {
		return overtaken || a.leavings != g.leavings
	}
	return overtaken && g.unsaved()
}

func (g *group) storedSession() string { return strings.TrimSuffix(g.session, ",") }

// advance updates a set of tokens. A reply's token covers those that its call carried, but not those of calls that ran beside it.
// Only the set's last token is the Client's own. Those before it stay apart until a call has carried them.
// So does that one if it is of another epoch than the reply: a restore may lie between them, which their merger would hide.
func advance(held, carried, got string) string { return combine(held, carried, got, false) }

// merge is advance across epochs too.
func merge(held, carried, got string) string { return combine(held, carried, got, true) }

func combine(held, carried, got string, acrossEpochs bool) string {
	if held == carried {
		return got
	}
	tokens, covered := strings.Split(held, ","), strings.Split(carried, ",")
	h, badHeld := session.Parse(tokens[len(tokens)-1])
	c, badCarried := session.Parse(carried)
	g, badGot := session.Parse(got)
	// A cluster of another release may not read what is merged here, but an entry takes them joined.
	if cmp.Or(badHeld, badCarried, badGot) == nil && (acrossEpochs || h.Route.Epoch == g.Route.Epoch) && g.String() == got {
		tokens, got = tokens[:len(tokens)-1], new(session.Advance(h, c, g)).String()
	}
	kept := slices.DeleteFunc(tokens, func(t string) bool { return t == "" || t == got || slices.Contains(covered, t) })
	return strings.Join(append(kept, got), ",")
}

// withAdded puts others' tokens into a set. Only the group can tell whether a restore lies between two, so few are merged.
func withAdded(held, added string) string {
	const maxApart = 64
	tokens := strings.Split(held, ",")
	for token := range strings.SplitSeq(added, ",") {
		if token != "" && !slices.Contains(tokens, token) {
			tokens = slices.Insert(tokens, len(tokens)-1, token)
		}
	}
	if extra := len(tokens) - maxApart; extra > 0 {
		merged := tokens[0]
		for _, token := range tokens[1 : extra+1] {
			merged = merge(merged, "", token)
		}
		tokens = slices.Replace(tokens, 0, extra+1, merged)
	}
	return strings.Join(tokens, ",")
}

// Session gives a group's token, to hand this player's causal past to another Client or to keep across a restart.
func (c *Client) Session(function, name string) string {
	c.mu.Lock()
	defer c.unlock()
	if g := c.groups[call.Group{Function: function, Name: name}]; g != nil {
		return g.storedSession()
	}
	return ""
}

// AddSession makes later calls to a group see all that a token stands for.
func (c *Client) AddSession(function, name, token string) {
	c.mu.Lock()
	defer c.unlock()
	g := c.group(call.Group{Function: function, Name: name})
	g.takenOverMs = c.pool.web.clock.now().UnixMilli()
	held := g.session
	if g.session, g.causal = withAdded(held, token), true; g.session != held {
		g.renewWatches(nil)
	}
}

// Follow has a group kept near this Client although it may not be called for long.
func (c *Client) Follow(function, name string) {
	c.mu.Lock()
	defer c.unlock()
	id := call.Group{Function: function, Name: name}
	if g := c.group(id); !g.followed && max(len(function), len(name)) <= call.MaxNameBytes {
		c.heed()
		g.followed = true
		c.announce([]call.Request{{Group: id, Session: g.session}}, true)
	}
}

// Forget stops drawing a group along until it is next called or followed. What the player has seen of it is still remembered.
func (c *Client) Forget(function, name string) {
	c.mu.Lock()
	defer c.unlock()
	if g := c.groups[call.Group{Function: function, Name: name}]; g != nil {
		g.followed, g.used = false, never
	}
}

// approach tells the entry which groups to expect calls for.
func (c *Client) approach(arriving bool) {
	now := c.elapsed()
	wanted := make([]call.Request, 0, min(len(c.groups), maxApproaches))
	for id, g := range c.groups {
		if g.followed || now-g.used < recentUse {
			wanted = append(wanted, call.Request{Group: id, Session: g.session})
		}
	}
	age := func(r call.Request) time.Duration {
		if g := c.groups[r.Group]; !g.followed {
			return now - g.used
		}
		return 0
	}
	slices.SortFunc(wanted, func(a, b call.Request) int { return cmp.Compare(age(a), age(b)) })
	c.announce(wanted[:min(len(wanted), maxApproaches)], arriving)
}

// announce says nothing to a standby that stands in for an entry: thousands of groups would move there and back.
// Only a player who arrives in a cell that is out has groups far enough away to be worth it.
func (c *Client) announce(groups []call.Request, arriving bool) {
	if c.home != nil && c.home.link != nil && (c.home == c.routes[0] || c.travelled) && len(groups) > 0 && !c.pool.plain {
		l := c.home.link
		c.transmit(l, func() { l.approach(groups, arriving) })
	}
}

// remind renews the Client's hints, and drops what it no longer needs. A causal token is a promise, so it stays.
func (c *Client) remind() {
	c.mu.Lock()
	defer c.unlock()
	now := c.elapsed()
	for _, op := range c.calls {
		op.group.used = now
	}
	maps.DeleteFunc(c.groups, func(_ call.Group, g *group) bool {
		return !g.followed && !g.causal && !g.givesUp && g.line.last == nil && len(g.line.stops) == 0 && now-g.used > 2*recentUse
	})
	c.steer() // lets go of a site that no group needs any more
	c.approach(false)
}
