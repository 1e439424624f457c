package copies

import (
	"bytes"
	"encoding/json"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

var _ = Stories.Tell(
	stage.Story{Name: "a bounded copy whose clock is behind holds a write that has seen a key end", Kind: stage.Strict, Play: func(s *stage.Stage) {
		a := stage.NewAuctionAt(s, call.Bounded)
		for range 3 {
			a.Call(s.C, "look", sim.Argument{})
			s.Pass(200 * ms)
		}
		s.C.Skew = -900 * ms
		// Of these, some bids reach the copy before the sweep does.
		for range 12 {
			a.Call(s.Owner, "start", sim.Argument{Lat: 300})
			s.Pass(300 * ms)
			late := a.Call(s.Owner, "bid", sim.Argument{Lat: 300})
			bid := s.CallAt(s.Owner, stage.Invoking(a.Name, "tick", `{"key":"bids"}`, ""))
			for range 20 {
				s.Pass(25 * ms)
				for _, method := range []string{"look", "now"} {
					var shown stage.AuctionState
					reply := s.CallAt(s.C, stage.Invoking(a.Name, method, `{}`, ""))
					if _ = json.Unmarshal(reply.Result, &shown); reply.Version >= bid.Version && (shown.Open || method == "now" && shown.Now < late.Now) {
						s.Failf("after a bid has come too late at %d, the copy shows %s", late.Now, reply.Result)
					}
				}
			}
		}
	}},

	stage.Story{Name: "a bounded counter is renewed in time, unknown to a copy", Kind: stage.Bounded, Play: func(s *stage.Stage) {
		s.Do(s.Owner, s.Counting("open", 7, 3*time.Second))
		s.UseCopy(s.C)
		s.UseCopy(s.C)
		s.Pass(1900 * ms)
		s.Isolate(s.C)
		s.Do(s.Owner, s.Counting("renew", 0, time.Minute))
		for range 10 {
			s.Pass(100 * ms)
			read := stage.Invoking(s.G.Group, "peek", `{}`, "")
			read.Timeout = 10 * ms
			if reply := s.CallAt(s.C, read); reply.Err == nil && !bytes.Contains(reply.Result, []byte(`"value":"7"`)) {
				s.Failf("the copy shows %s", reply.Result)
			}
		}
	}, Catches: []string{"copy ends a key that may have been renewed"}},
)
