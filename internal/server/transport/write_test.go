package transport

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"tagalong/internal/crew"
	"tagalong/internal/env"
)

// sayVia sends a frame in a turn whose end finds the loop with that load.
func (s *station) sayVia(load crew.Load, to, frame string) {
	s.inTurn(func() {
		s.cfg.Loop.Crew.SetCores(2)
		s.cfg.Loop.Crew.SetLoad(load)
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
			a.sayVia(crew.Load(r.IntN(2)), "b", frames[i])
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
	a.sayVia(crew.Busy, "b", strings.Repeat("lost", fewBytes))
	a.until("the connection is given up", func() bool { return a.peer("b").links[env.Prompt].conn != broken })
	a.sayVia(crew.Busy, "b", "again")
	for b.next().frame != "again" {
	}
}
