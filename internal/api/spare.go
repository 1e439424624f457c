package api

import (
	"cmp"
	"time"

	"tagalong/internal/call"
)

// These times run from a call's arrival.
const (
	// hurryAfter leaves a call time for one more round among edges.
	hurryAfter = 10 * time.Millisecond
	// narrowMiss is as much as paced turns add to a call. One that is later still would have been late without them.
	narrowMiss = 6 * time.Millisecond
	// callsPerMiss must pass without a narrow miss before the node has time to spare again.
	callsPerMiss = 1000
)

// punctuality follows the calls that the node has yet to answer, and how the last ones did. Turns own it.
type punctuality struct {
	ends    pendingCall // of a ring, oldest first
	toProve int         // calls
}

func (p *punctuality) init() { p.ends.older, p.ends.newer = &p.ends, &p.ends }

func (p *punctuality) began(c *pendingCall) {
	c.older, c.newer = p.ends.older, &p.ends
	c.older.newer, c.newer.older = c, c
}

func (p *punctuality) ended(c *pendingCall, took time.Duration) {
	c.older.newer, c.newer.older = c.newer, c.older
	c.older, c.newer = nil, nil
	due := cmp.Or(c.reply.Allowance, call.UsualAllowance)
	if p.toProve = max(p.toProve-1, 0); took > due && took < due+narrowMiss {
		p.toProve = callsPerMiss
	}
}

// TimeToSpare is how long the node's oldest call can wait for its next step. Punctual is false if calls have lately missed
// their deadline narrowly, so that any wait would make more of them late. It is called within a turn.
func (s *Server) TimeToSpare() (spare time.Duration, punctual bool) {
	p := &s.punctuality
	if p.toProve > 0 {
		return 0, false
	}
	if oldest := p.ends.newer; oldest != &p.ends {
		return hurryAfter - time.Since(oldest.arrived), true
	}
	return hurryAfter, true
}
