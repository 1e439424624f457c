package api

import "time"

const (
	// hurryWithin of its deadline, a call waits for no gap. That allows for its last step, and for what the node can't see.
	hurryWithin = 5 * time.Millisecond
	// stuckAfter its deadline, a call is waiting for something slow, and a gap hardly adds to that.
	stuckAfter = 30 * time.Millisecond
)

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

// TimeToSpare is how long the node's oldest call can wait for its next step, if it may take so long in all. It is called within a turn.
func (s *Server) TimeToSpare(allowance time.Duration) time.Duration {
	p := &s.punctuality
	for oldest := p.ends.newer; oldest != &p.ends; oldest = p.ends.newer {
		if left := allowance - time.Since(oldest.arrived); left > -stuckAfter {
			return left - hurryWithin
		}
		p.ended(oldest)
	}
	return allowance - hurryWithin
}
