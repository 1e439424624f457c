package sim

import (
	"fmt"
	"strings"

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

	story{"a lost site's write is sent again after a flood of false receipts", causal, func(s *stage) {
		g, back := s.cutOffPurse()
		receipt := session.ReceiptMark + g.writeLocally("move", nToBank, "true").Session
		g.replaceBox(back)
		s.deployExport("spent kv")
		for i := range 20 { // the receipt is of another call
			s.mustGet(call.NotFound, g.callWith(receipt, s.c, "move", `"`+strings.Repeat("x", 1_000_000)+`"`, fmt.Sprint("false ", i)))
		}
		s.mustGet(call.NotFound, g.callWith(receipt, s.c, "move", nToBank, "true"))
		s.deployExport("purse kv")
		_, resend, _ := new(session.Codec).ParseCall(receipt)
		wrote := resend.Receipts()[0]
		g.retry(fmt.Sprintf("w%d-00000001-%d", wrote.Stream, wrote.At))
		g.mustHaveCounts(`{"bank":1}`)
	}, []string{"a receipt's signature is ignored"}},

	story{"a site loses its disk, and a deploy leaves its writes no method", causal, func(s *stage) {
		g, back := s.cutOffPurse()
		calls := [][2]string{{"bump", `{"key":"n","n":5}`}, {"move", nToBank}}
		var receipts []string
		for _, c := range calls {
			receipts = append(receipts, session.ReceiptMark+g.writeLocally(c[0], c[1], c[0]).Session)
		}
		g.replaceBox(back)
		s.deployExport("spent kv") // in which the first is a read, and the second is gone
		for i, c := range calls {
			if reply := g.callWith(receipts[i], s.c, c[0], c[1], c[0]); reply.Saved != 0 || (reply.Err != nil) != (i == 1) {
				s.failf("%s gives %v, saved=%d", c[0], reply.Err, reply.Saved)
			}
		}
		kept := g.awaitKept(2, "no longer a write")
		s.deployExport("purse kv")
		g.retry(kept...)
		g.mustHaveCounts(`{"bank":6}`)
	}, nil},
)
