package node

import (
	"time"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/node/catalog"
)

// A node with an empty store claims its name from its last disk. That disk may be sound, and only not mounted,
// so the claim passes the gate as a removal does. The node repeats it for as long as it is refused.

const (
	claimMark = "claim:"
	// Each judgement has every regional read its part of the directory. So a refused claim rests for a multiple of the time that it took.
	claimRests, longestClaimRest = 10, time.Minute
)

// claim is what the judging regional keeps of one.
type claim struct {
	Objection string

	join    catalog.Join
	judging bool
	againAt time.Duration
}

func (n *Node) claim(regional string, join catalog.Join, done func(objection string, unable bool)) {
	n.Query(regional, marked(claimMark, join), func(answer []byte, err *call.Error) {
		var c claim
		understood := unmark(claimMark, answer, &c)
		done(c.Objection, err == nil && !understood)
	})
}

func (n *Node) answerClaim(from member.ID, join catalog.Join) claim {
	holder := n.catalog.Member(from)
	if n.config.Self.Kind != member.Regional || holder == nil || holder.Name != join.Profile.Name || holder.Kind != join.Profile.Kind || holder.Incarnation != join.Replaces {
		return claim{}
	}
	c := n.gate.claims[from]
	if c == nil || c.join != join && !c.judging {
		c = &claim{join: join}
		n.gate.claims[from] = c
	}
	if !c.judging && n.mesh.Now() >= c.againAt {
		n.judgeClaim(*holder, c)
	}
	return *c
}

func (n *Node) judgeClaim(holder member.Member, c *claim) {
	var began time.Duration
	c.judging = true
	n.passGate(func(passed func(*call.Error)) {
		began = n.mesh.Now()
		n.catalog.Replace(c.join, n.judge(holder, terms{mayAnswer: true}), passed)
	}, func(err *call.Error) {
		c.judging, c.Objection = false, ""
		if now := n.mesh.Now(); err != nil && err.Code == call.Conflict && !catalog.Overtaken(err) {
			c.Objection, c.againAt = err.Detail, now+min(claimRests*(now-began), longestClaimRest)
		}
	})
}
