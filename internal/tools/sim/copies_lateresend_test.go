package sim

import (
	"tagalong/internal/call"
	"tagalong/internal/session"
)

var _ = copiesStories.tell(
	story{"a site stays out until its group has forgotten requests, and loses its disk", causal, func(s *stage) {
		g, back := s.cutOffPurse()
		id, write := s.timedID(0), `{"key":"lost","n":5}`
		receipt := session.ReceiptMark + g.writeLocally("add", write, id).Session
		g.outlastPin(s.timedID(0))
		g.replaceBox(back)
		for range 2 {
			s.mustGet(call.RequestExpired, g.callWith(receipt, s.c, "add", write, id))
		}
		g.retry(g.awaitKept(1, "sent it again")...)
		g.mustHaveCounts(`{"lost":5,"n":11}`)
	}, []string{"a late resend is only refused"}},
)
