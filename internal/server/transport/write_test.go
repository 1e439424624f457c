package transport

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"tagalong/internal/env"
)

// sayVia sends a frame in a turn whose end finds the loop busy, or not.
func (s *station) sayVia(busy bool, to, frame string) {
	s.inTurn(func() {
		s.cfg.Loop.Crew.SetCores(2)
		s.cfg.Loop.Crew.SetBusy(busy)
		s.Send(to, env.Prompt, []byte(frame))
	})
}

func TestFramesKeepTheirOrderWhoeverWritesThem(t *testing.T) {
	a, b := pair(t)
	r := rand.New(rand.NewPCG(1, 2))
	for round := range 100 {
		var frames []string
		for i := range 20 {
			frames = append(frames, fmt.Sprint(round, " ", i, strings.Repeat(".", r.IntN(2)*r.IntN(keptBufferBytes))))
			a.sayVia(r.IntN(2) == 0, "b", frames[i])
		}
		for _, frame := range frames {
			b.expect("a", frame)
		}
	}
	a.until("no bytes count as unsent", func() bool {
		return a.unsent[env.Prompt].Load() == 0 && a.peer("b").links[env.Prompt].conn.handed.Len() == 0
	})
}

func TestAWriteThatFailsBesideTheLoopEndsItsConnection(t *testing.T) {
	a, b := pair(t)
	var broken *conn
	a.inTurn(func() {
		broken = a.peer("b").links[env.Prompt].conn
		broken.socket.Abort()
	})
	a.sayVia(true, "b", strings.Repeat("lost", fewBytes))
	a.until("the connection is given up", func() bool { return a.peer("b").links[env.Prompt].conn != broken })
	a.sayVia(true, "b", "again")
	for b.next().frame != "again" {
	}
}
