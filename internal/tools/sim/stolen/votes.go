package stolen

import (
	"tagalong/internal/member"
	"tagalong/internal/node/core"
	"tagalong/internal/node/route"
	"tagalong/internal/tools/sim/stage"
	"tagalong/internal/wire"
)

var _ = Stories.Tell(stage.Story{Name: "a stolen edge votes in the names of others", Kind: stage.Strict, Play: func(s *stage.Stage) {
	entry, forged := s.ByName["r1"], false
	stage.Overhear(entry, func(_ member.ID, msg wire.Message) {
		if offer, ok := msg.(*route.Offer); ok && !forged {
			forged = true
			for _, voter := range offer.Followers {
				vote := &core.Vote{Number: offer.Answer.Number, Voter: voter, Position: offer.Position}
				s.C.Process.Post(func() { s.C.Process.Node.Links().Send(stage.ID(entry), vote) })
			}
		}
	})
	s.Drop(s.Owner, stage.Anyone, wire.Update)
	if reply := s.ReplyTo(entry, s.Put()); !forged || reply.Err == nil && reply.Node == s.Owner.Name {
		s.Failf("a write that only its owner holds is answered, or there was no short cut: %+v", reply)
	}
}, Catches: []string{"a vote is believed from anyone"}})
