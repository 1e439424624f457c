package api_test

import (
	"math/rand/v2"
	"testing"

	"tagalong/internal/api"
	"tagalong/internal/api/record"
)

// Each plan has sizes that the allocator, or a growing buffer, rounds far up.
func TestACallerPaysForWhatItsSizesAreRoundedUpTo(t *testing.T) {
	waiting := onGroup(record.Call, 1, "slow", "get")
	waiting.Request.Argument = make([]byte, 32<<10+1)
	for name, plan := range map[string]func(token string) []byte{
		"waiting calls": func(token string) []byte { return onSocket(token, 30, waiting) },
		"unfinished messages": func(token string) []byte {
			whole := onSocket(token, 30, waiting)
			return whole[:len(whole)-1]
		},
	} {
		t.Run(name, func(t *testing.T) {
			m := newMischief(t, rand.New(rand.NewPCG(0, 0)), false)
			serveQuietPlayer(t, m.node, m.modest) // for what only a first call allocates
			api.HangUp(m.port)
			m.node.Await(t, "its places are free", func() bool { return api.Connections(m.port) == 0 })
			before := liveHeap()
			for _, token := range m.players[:3] {
				m.arrive(plan(token))
				k := m.makers[len(m.makers)-1]
				k.send(len(k.unsent))
			}
			m.node.Await(t, "the node holds it", func() bool { return held(m.node) > 3*30*32<<10 })
			m.weighAndLeave(before)
		})
	}
}
