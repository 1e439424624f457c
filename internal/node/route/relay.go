package route

import (
	"slices"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/node/directory"
	"tagalong/internal/node/frames"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/turn"
	"tagalong/internal/version"
	"tagalong/internal/wire"
)

// A directory request that no player waits for goes from its edge to that edge's own regional, and from there to the owner of its shard.
// Each hop is lazy, so a regional's frames grow with its peers and not with the requests. The owner gathers a shard's requests into
// one write (gather.go). Only the asker keeps a request until it is answered, and every method can be repeated, so any of it may be lost.

// maxUnrelayed bounds the requests that a lane puts to their shards itself, while its metro has no regional in reach.
// Each is a call of its own, and is repeated. If every slow request became one, a slow regional would never recover.
const maxUnrelayed = 32

// consultation is a request on its way.
type consultation struct {
	Asker, Via member.ID
	Number     uint64
	Gather     bool // the receiver is to see it through, whoever owns the shard
	directory.Step
}

func (*consultation) Kind() wire.Kind { return wire.Consultation }
func (m *consultation) Code(c *wire.Coder) {
	wire.Fixed32(c, &m.Asker)
	wire.Uint(c, &m.Via)
	wire.Fixed64(c, &m.Number)
	wire.Flags(c, &m.Gather)
	m.Step.Code(c)
}

// consulted is its answer.
type consulted struct {
	Asker, Owner member.ID
	Number       uint64
	Shard        uint32
	Failed       bool
	Receipt      bool // the answer is yet to come
	Entry        []byte
}

func (*consulted) Kind() wire.Kind { return wire.Consulted }
func (m *consulted) Code(c *wire.Coder) {
	wire.Fixed32(c, &m.Asker)
	wire.Fixed32(c, &m.Owner)
	wire.Fixed64(c, &m.Number)
	wire.Uint(c, &m.Shard)
	wire.Flags(c, &m.Failed, &m.Receipt)
	wire.Bytes(c, &m.Entry)
}

// asking is a request at its asker.
type asking struct {
	directory.Step
	done              func(*directory.Entry, *call.Error)
	via               member.ID
	tries             int
	retryAt, deadline time.Duration
	patience          time.Duration // for each try
	entry             *directory.Entry
}

// relay is a node's part in all three roles.
type relay struct {
	asked     map[uint64]*asking
	askOrder  []uint64 // numbers, some of which have ended
	answered  []*asking
	unrelayed int
	heardAt   time.Duration // of the last answer or receipt for this node
	regionals []member.ID   // of this metro and in reach, and not behind unless all are, as of this tick; nil until needed
	owners    [directory.Shards]member.ID
	gatherer
}

func (r *Router) openRelay() {
	r.relay.asked, r.relay.batches = map[uint64]*asking{}, map[uint32]*batch{}
	frames.HandleInPlace(r.Links.Inbox, func(from frames.Sender, c *consultation) {
		if c.Group.System() && !mutant.On("a regional relays any request") { // it would pass for this regional's own
			return
		}
		// A repeat may wait long for its shard, and its asker must not take the relay for broken.
		if c.Gather && c.Via == 0 && r.Links.Version() >= version.Fourth && !mutant.On("a hub gives no receipt") {
			r.Links.Post(from.ID, &consulted{Asker: from.ID, Number: c.Number, Receipt: true}, turn.Lazily)
		}
		r.pass(c)
	})
	frames.HandleInPlace(r.Links.Inbox, func(from frames.Sender, c *consulted) {
		if r.Links.IsRegional(from.ID) {
			r.passBack(c)
		}
	})
}

// ConsultLazily is Consult for work that no player waits for. It takes a third of a second, and costs the regionals far less.
func (r *Router) ConsultLazily(method string, request *directory.Request, timeout time.Duration, done func(*directory.Entry, *call.Error)) {
	if timeout <= 0 {
		timeout = call.DefaultTimeout
	}
	if request.Group.System() {
		r.Consult(method, request, timeout, done)
		return
	}
	r.nextNumber()
	a := &asking{Step: directory.Step{Method: method, Request: *request}, done: done, deadline: r.Now() + timeout, patience: timeout / 4}
	r.relay.asked[r.number], r.relay.askOrder = a, append(r.relay.askOrder, r.number)
	r.ask(r.number, a)
}

// ask tries the cheapest way first, and then has one regional after another see the request through.
func (r *Router) ask(number uint64, a *asking) {
	left := a.deadline - r.Now()
	a.via = r.hub(a.tries)
	switch {
	case left <= 0:
		delete(r.relay.asked, number)
		a.done(nil, call.Errorf(call.Timeout, "no regional answered for %q in time", directory.Parent(a.Group)))
	case r.mayGoAlone(a):
		delete(r.relay.asked, number)
		r.relay.unrelayed++
		r.Consult(a.Method, &a.Request, left, func(entry *directory.Entry, err *call.Error) {
			r.relay.unrelayed--
			a.done(entry, err)
		})
	case a.via == 0:
		a.retryAt = 0
	default:
		c := &consultation{Asker: r.Self, Number: number, Gather: a.tries > 0, Step: a.Step}
		a.tries, a.retryAt = a.tries+1, r.Now()+min(a.patience, left)
		if a.via == r.Self {
			r.pass(c)
		} else {
			r.Links.Post(a.via, c, turn.Lazily)
		}
	}
}

// mayGoAlone reports whether the relay is out of reach. Hubs that give not even a receipt may only be slow, so a single request at a time finds out.
func (r *Router) mayGoAlone(a *asking) bool {
	if a.via == 0 {
		return r.relay.unrelayed < maxUnrelayed
	}
	silent := r.Now()-r.relay.heardAt >= 2*a.patience
	return a.tries > 1 && (silent && r.relay.unrelayed == 0 || mutant.On("a slow request leaves the relay"))
}

// hub gives the regional for a try, or zero if this metro has none in reach.
func (r *Router) hub(try int) member.ID {
	if r.Health.Regional() {
		return r.Self
	}
	if r.relay.regionals == nil {
		r.relay.regionals = slices.DeleteFunc(slices.Clone(r.Places.MetroRegionals()), func(node member.ID) bool { return !r.Health.Up(node) })
		if fit := slices.DeleteFunc(slices.Clone(r.relay.regionals), r.Health.Full); len(fit) > 0 {
			r.relay.regionals = fit
		}
	}
	if len(r.relay.regionals) == 0 {
		return 0
	}
	return r.relay.regionals[try%len(r.relay.regionals)]
}

func (r *Router) pass(c *consultation) {
	shard := directory.ShardOf(c.Group)
	switch owner := r.shardOwner(shard); {
	case c.Gather || owner == 0 || owner == r.Self || r.Health.Full(owner):
		r.gather(shard, c, gatherFor)
	case !r.Health.Up(owner):
		r.gather(shard, c, falseAlarm)
	default:
		c.Gather, c.Via = true, r.Self
		r.Links.Post(owner, c, turn.Lazily)
	}
}

// shardOwner is a hint, which each answer puts right.
func (r *Router) shardOwner(shard uint32) member.ID {
	if r.relay.owners[shard] == 0 {
		if voters := r.Places.Guess(directory.Shard(int(shard))); len(voters) > 0 {
			r.relay.owners[shard] = voters[0]
		}
	}
	return r.relay.owners[shard]
}

func (r *Router) passBack(c *consulted) {
	if r.Links.Name(c.Owner) != "" && c.Shard < directory.Shards {
		r.relay.owners[c.Shard] = c.Owner
	}
	if c.Asker != r.Self {
		r.Links.Post(c.Asker, c, turn.Lazily)
		return
	}
	if r.relay.heardAt = r.Now(); c.Receipt {
		return
	}
	entry, unreadable := entryIn(c.Entry)
	if a := r.relay.asked[c.Number]; a != nil && (c.Failed || unreadable != nil) {
		a.retryAt = 0
	} else if a != nil {
		delete(r.relay.asked, c.Number)
		if a.entry, r.relay.answered = entry, append(r.relay.answered, a); len(r.relay.answered) == 1 {
			r.AddChore("", r.resumeNext)
		}
	}
}

// resumeNext goes on with work that the directory has answered. Each answer may start a birth, and a frame may bring a thousand.
func (r *Router) resumeNext() (more bool) {
	a := r.relay.answered[0]
	a.done(a.entry, nil)
	turn.Shift(&r.relay.answered)
	return len(r.relay.answered) > 0
}

func (r *Router) tickRelay(now time.Duration) {
	r.relay.regionals = nil
	turn.Visit(&r.relay.askOrder, func(number uint64) bool {
		a := r.relay.asked[number]
		if a != nil && (now >= a.retryAt || !r.Health.Up(a.via) && !r.Health.Doubtful(a.via)) {
			r.ask(number, a)
		}
		return a != nil
	})
	r.sendBatches(now)
}
