package repair

import (
	"time"

	"tagalong/internal/call"
	"tagalong/internal/node/core"
	"tagalong/internal/node/directory"
	"tagalong/internal/node/state"
)

const (
	replicaGCPause = time.Second
	replicaGCRetry = 5 * time.Second
	replicaGCLasts = 4 * time.Hour // or less, on a node with few voters
	replicaGCBurst = 64            // voters that a pass begins with
	replicaGCRests = 5             // times as long as a pass took, unless a fellow voter's disk is lost
)

// replicaGC slowly asks the directory about each of the node's voters. A needless voter is told so, but that news can be lost
// with the teller's disk, or with this one's recent past. So a pass follows each start of the node and each lost disk.
type replicaGC struct {
	passed, wantedAgain     bool
	asking                  int
	cursor                  state.Group
	at, beganAt, restsUntil time.Duration
	hurried                 bool // the next pass follows no rest
	failing                 bool // so one request finds out whether the directory is back
}

// again asks for a whole pass from now on. The one under way goes on first, or frequent losses would keep it from its end.
func (c *replicaGC) again() {
	c.afterRest()
	c.hurried = true
}

// afterRest is again for a stranger's disk, which seldom had news for this node.
func (c *replicaGC) afterRest() { c.passed, c.wantedAgain = false, c.cursor != "" || c.asking > 0 }

func (rp *Repairer) tickReplicaGC() {
	c := &rp.replicaGC
	if c.passed || c.asking > 0 || rp.Now() < c.at || rp.Now() < c.restsUntil && !c.hurried || rp.Health.Isolated() {
		return
	}
	batch := 1 + int(rp.Table.Store.Voters/int64(replicaGCLasts/replicaGCPause))
	if c.cursor == "" {
		batch = max(batch, replicaGCBurst)
		c.beganAt, c.restsUntil, c.hurried = rp.Now(), 0, false
	}
	if c.failing {
		batch = 1
	}
	var names []state.Group
	next, failed := rp.Table.Scan(c.cursor, rp.Part(batch), func(name state.Group, _ *core.Voter) { names = append(names, name) }), false
	finish := func(ok bool) {
		failed = failed || !ok
		if c.asking--; c.asking > 0 {
			return
		}
		if failed {
			c.at = rp.Now() + replicaGCRetry
		}
		if failed || c.failing {
			c.failing = failed
			return
		}
		if c.cursor = next; next == "" {
			*c = replicaGC{passed: !c.wantedAgain, hurried: c.hurried, restsUntil: rp.Now() + replicaGCRests*(c.at-replicaGCPause-c.beganAt)}
		}
	}
	c.asking, c.at = len(names)+1, rp.Now()+replicaGCPause
	for _, name := range names {
		rp.collectReplica(name, finish)
	}
	finish(true)
}

func (rp *Repairer) collectReplica(name state.Group, done func(ok bool)) {
	rp.Router.ConsultLazily(directory.Get, &directory.Request{Group: name}, 0, func(entry *directory.Entry, err *call.Error) {
		needless := false
		rp.Table.Peek(name, func(voter *core.Voter) { needless = entry != nil && !entry.Config.Keeps(voter.ID) })
		if needless {
			rp.Table.Get(name).Obey(entry.Config)
		}
		done(err == nil)
	})
}
