package main

// What the nodes store. A field marked "ghost" is read only by the checks.

const (
	keyCount  = 2
	maxCalls  = 4
	maxSheets = 4
	owner     = 2 // nodes 0 and 1 are sites
	forever   = 255
)

// calls is a set of a scene's calls.
type calls uint8

func only(call int) calls         { return 1 << call }
func (c calls) has(call int) bool { return c&only(call) != 0 }

// effects is a set of pairs of a call and a key that it wrote.
type effects uint8

func effect(call, key int) effects { return 1 << (call*keyCount + key) }
func effectsOf(call int) effects   { return effect(call, 0) | effect(call, 1) }

// An entry is one key's state. With no stamp, the key is absent.
type entry struct {
	stamp uint8
	end   uint8 // the value lasts until stamps this high are 15 minutes old; 0 for a delete
	by    uint8 // ghost: 1 + the call that wrote it, even once it is forgotten
}

func (e entry) call() int { return int(e.by) - 1 }

// counts gives, by a sheet's name, how many of its writes are held. No sheet is named 0.
type counts [maxSheets + 1]uint8

func (c counts) include(other counts) bool {
	for name, count := range other {
		if c[name] < count {
			return false
		}
	}
	return true
}

// A group is the state that the owner saves and that sites copy.
type group struct {
	keys    [keyCount]entry
	counts  counts
	version uint8
	floor   uint8   // the highest stamp that was forgotten
	era     uint8   // which version of the code has last written it
	mark    uint8   // the highest ID that other code has decided
	turns   uint8   // how often it has taken a decision of other code
	written bool    // until then, in a scene of a new group, a site may run either code
	merged  effects // ghost: all that came in, whether it won or not
}

// requests is what only the owner knows of request IDs.
type requests struct {
	recorded, fenced calls
	noted            calls    // a sheet has listed them, and brought no record
	decided          [2]calls // by era: recorded, noted, or fenced off and not called off
	horizon          uint8    // an ID up to this has expired, unless it is recorded
	newest           uint8    // the highest ID that was recorded, fenced, expired or in a sheet
	unportable       [2]bool  // by era: a call was run or fenced off as no site could have
	unrun            bool     // a given-up write was settled by its age
	handed           uint8    // the highest ID that a sheet with no list has brought
}

type sheet struct {
	keys     [keyCount]entry
	counts   counts // under its name, and under those that it had before restarts
	name     uint8
	era      uint8
	top      uint8           // the highest ID that it has answered
	listed   [maxCalls]uint8 // its count when it last answered each call
	unlisted bool            // it has outgrown its list
	turns    uint8           // of its copy, when it began
	sealed   bool            // its site has restarted, so the next write renames it
	merged   effects         // ghost
}

type token struct{ version, sheet, count uint8 }

// A node is a site's state, or the owner's with no sheet.
type node struct {
	group group
	sheet sheet
}

func (n *node) token() token {
	return token{n.group.version, n.sheet.name, n.sheet.counts[n.sheet.name]}
}

type site struct {
	node
	image node // an old copy of its folder, from before its last write
}

// A phase says what a client is doing about its last call.
type phase uint8

const (
	idle       phase = iota
	waiting          // for an answer
	settling         // it has given the call up
	callingOff       // it has given the call up, and its session has ended
)

type client struct {
	session token
	phase   phase
	call    uint8
	past    effects // ghost: what this session has written or seen
	saved   effects // ghost: what its token's version stands for
	earlier calls   // ghost: this session's calls
}

// A request is a call that has begun. Its attempts may arrive anywhere, at any time, and again.
type request struct {
	id      uint8
	session token
	tried   bool    // an attempt has gone unanswered
	givenUp bool    // some attempts say so
	dead    bool    // its only attempt was refused
	end     uint8   // ghost: the latest end that a run gave it
	causes  effects // ghost
	follows calls   // ghost: the calls that must not take effect after it
}

type world struct {
	group    group
	known    requests
	sites    [2]site
	delayed  sheet // a hand-in that is on its way
	clients  [3]client
	requests [maxCalls]request
	begun    calls
	answered calls    // ghost
	met      [2]calls // ghost: by era, the calls that any node has decided
	names    uint8    // how many names of sheets are in use
	old      uint8    // the time: stamps up to this are 15 minutes old
	left     faults
}

func (w *world) node(n int) node {
	if n == owner {
		return node{group: w.group}
	}
	return w.sites[n].node
}

func (w *world) live(e entry) bool { return e.end > w.old }
