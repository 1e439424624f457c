package api

import "time"

// hurryAfter is the age at which a call has time for just one more round among edges.
const hurryAfter = 10 * time.Millisecond

// punctuality follows the calls that the node has yet to answer. Turns own it.
type punctuality struct {
	ends pendingCall // of a ring, oldest first
}

func (p *punctuality) init() { p.ends.older, p.ends.newer = &p.ends, &p.ends }

func (p *punctuality) began(c *pendingCall) {
	c.older, c.newer = p.ends.older, &p.ends
	c.older.newer, c.newer.older = c, c
}

func (p *punctuality) ended(c *pendingCall) {
	c.older.newer, c.newer.older = c.newer, c.older
	c.older, c.newer = nil, nil
}

// TimeToSpare is how long the node's oldest call can wait for its next step. It is called within a turn.
func (s *Server) TimeToSpare() time.Duration {
	p := &s.punctuality
	if oldest := p.ends.newer; oldest != &p.ends {
		return hurryAfter - time.Since(oldest.arrived)
	}
	return hurryAfter
}
