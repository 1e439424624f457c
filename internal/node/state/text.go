package state

import "fmt"

// These short forms are for logs and traces.

func (b Ballot) String() string {
	return fmt.Sprintf("%d.%02x.%d@%d", b.Round, b.Run>>56, b.Hop, b.Owner)
}

func (s Position) String() string { return fmt.Sprintf("%v#%d", s.Ballot, s.Seq) }

func (s VoterID) String() string { return fmt.Sprintf("%d/%d/%x", s.Node, s.Incarnation, s.Serial) }

func (c Config) String() string {
	text := fmt.Sprintf("config%d%v%v", c.Number, c.Voters, c.Next())
	if backstops := c.Replicas()[len(c.AllVoters()):]; len(backstops) > 0 {
		text += fmt.Sprint("+", backstops)
	}
	return text
}

func (h Header) String() string {
	return fmt.Sprintf("{%v base=%v %v published=%d epoch=%d version=%d}", h.Position, h.Base, h.Config, h.Published, h.Epoch, h.Version)
}

func (ch Change) String() string { return fmt.Sprintf("%.8q", ch.Key) }
