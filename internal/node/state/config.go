package state

import (
	"slices"

	"tagalong/internal/wire"
)

// Config is a group's voters, in order of succession. During a change it is joint. Nothing that it points to is ever changed in place.
type Config struct {
	Number uint64
	Voters []VoterID
	// Backstop is a replica that is sent every write, and is never asked or counted: a learner that stays. It keeps the group's state
	// on a regional that is too far away to vote (journal/decisions/outages/whole-domains.md). Zero if there is none, as before version.Fourth.
	Backstop VoterID
	Coming   *Config // the replicas to come, with no number, or nil. A slice of them would fill each replica's memory
}

// MaxVoters is the most that one set has. In a list of replicas, one more is the backstop.
const MaxVoters = 5

// ConfigOf takes a list of replicas apart.
func ConfigOf(number uint64, replicas []VoterID) Config {
	if len(replicas) > MaxVoters {
		return Config{Number: number, Voters: replicas[:MaxVoters:MaxVoters], Backstop: replicas[MaxVoters]}
	}
	return Config{Number: number, Voters: replicas}
}

// Next gives the voters to come, if the config is joint.
func (c *Config) Next() []VoterID {
	if c.Coming == nil {
		return nil
	}
	return c.Coming.Voters
}

// TakenBack gives a joint config as it was before the change, but for its number.
func (c *Config) TakenBack() Config { return Config{Voters: c.Voters, Backstop: c.Backstop} }

// Joint reports whether a change of voters is under way.
func (c *Config) Joint() bool { return c.Coming != nil }

// Has reports whether the voter votes.
func (c *Config) Has(voter VoterID) bool {
	return slices.Contains(c.Voters, voter) || slices.Contains(c.Next(), voter)
}

// Keeps reports whether a replica is wanted, as a voter or as a backstop.
func (c *Config) Keeps(replica VoterID) bool {
	return c.Has(replica) || replica.Node != 0 && (c.Backstop == replica || c.Joint() && c.Coming.Backstop == replica)
}

// Replicas lists each that it keeps once, the voters first.
func (c *Config) Replicas() []VoterID {
	replicas := c.AllVoters()
	for set := c; set != nil; set = set.Coming {
		if set.Backstop.Node != 0 && !slices.Contains(replicas, set.Backstop) {
			replicas = append(slices.Clip(replicas), set.Backstop)
		}
	}
	return replicas
}

// AllVoters lists each voter of both sets once.
func (c *Config) AllVoters() []VoterID {
	voters := slices.Clip(c.Voters)
	for _, voter := range c.Next() {
		if !slices.Contains(c.Voters, voter) {
			voters = append(voters, voter)
		}
	}
	return voters
}

// Agreed is the highest value that a quorum has reached.
func (c *Config) Agreed(value func(VoterID) uint64) uint64 {
	if c.Joint() {
		return min(majority(c.Voters, value), majority(c.Next(), value))
	}
	return majority(c.Voters, value)
}

// Quorum reports whether the voters that say yes are a quorum.
func (c *Config) Quorum(yes func(VoterID) bool) bool {
	return c.Agreed(func(voter VoterID) uint64 {
		if yes(voter) {
			return 1
		}
		return 0
	}) > 0
}

func majority(voters []VoterID, value func(VoterID) uint64) uint64 {
	if len(voters) == 0 {
		return 0
	}
	// They are few, so each is put in order as it comes.
	values := make([]uint64, 0, 8)
	for i, voter := range voters {
		for values = append(values, value(voter)); i > 0 && values[i] < values[i-1]; i-- {
			values[i], values[i-1] = values[i-1], values[i]
		}
	}
	return values[(len(values)-1)/2]
}

// Code implements wire.Value.
func (c *Config) Code(w *wire.Coder) {
	wire.Uint(w, &c.Number)
	c.codeReplicas(w)
	var coming Config
	if !w.Reads() && c.Joint() {
		coming = *c.Coming
	}
	if coming.codeReplicas(w); w.Reads() {
		if c.Coming = nil; len(coming.Voters) > 0 {
			c.Coming = new(coming)
		}
	}
}

// backstopMark is set in the serial of a list's last replica if that is the backstop. No voter's serial is so high.
const backstopMark = 1 << 31

// codeReplicas is wire.Slice with no indirect call, since every update and voter record has voters.
func (c *Config) codeReplicas(w *wire.Coder) {
	const leastBytes = 6
	if !w.Reads() && c.Backstop.Node != 0 {
		count, marked := uint32(len(c.Voters)+1), c.Backstop
		marked.Serial |= backstopMark
		wire.Uint(w, &count)
		for i := range c.Voters {
			c.Voters[i].Code(w)
		}
		marked.Code(w)
		return
	}
	for i := range wire.Length(w, &c.Voters, leastBytes) {
		c.Voters[i].Code(w)
	}
	if last := len(c.Voters) - 1; w.Reads() {
		if c.Backstop = (VoterID{}); last > 0 && c.Voters[last].Node != 0 && c.Voters[last].Serial&backstopMark != 0 {
			c.Voters, c.Backstop = c.Voters[:last:last], c.Voters[last]
			c.Backstop.Serial &^= backstopMark
		}
	}
}
