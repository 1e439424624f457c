package admin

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

// Claim asks a regional to let this node's empty disk replace its last.
func (s *Service) Claim(regional string, join catalog.Join, done func(objection string, unable bool)) {
	s.Query(regional, marked(claimMark, join), func(answer []byte, err *call.Error) {
		var c claim
		understood := unmark(claimMark, answer, &c)
		done(c.Objection, err == nil && !understood)
	})
}

func (s *Service) answerClaim(from member.ID, join catalog.Join) claim {
	holder := s.catalog.Member(from)
	if s.kind != member.Regional || holder == nil || holder.Name != join.Profile.Name || holder.Kind != join.Profile.Kind || holder.Incarnation != join.Replaces {
		return claim{}
	}
	c := s.gate.claims[from]
	if c == nil || c.join != join && !c.judging {
		c = &claim{join: join}
		s.gate.claims[from] = c
	}
	if !c.judging && s.mesh.Now() >= c.againAt {
		s.judgeClaim(*holder, c)
	}
	return *c
}

func (s *Service) judgeClaim(holder member.Member, c *claim) {
	var began time.Duration
	c.judging = true
	s.passGate(func(passed func(*call.Error)) {
		began = s.mesh.Now()
		s.catalog.Replace(c.join, s.judge(holder, terms{mayAnswer: true}), passed)
	}, func(err *call.Error) {
		c.judging, c.Objection = false, ""
		if now := s.mesh.Now(); err != nil && err.Code == call.Conflict && !catalog.Overtaken(err) {
			c.Objection, c.againAt = err.Detail, now+min(claimRests*(now-began), longestClaimRest)
		}
	})
}
