package sim

import (
	"time"

	"tagalong/internal/env"
	"tagalong/internal/member"
	"tagalong/internal/outbound"
	"tagalong/internal/wire"
)

// outside is the one service that all endpoints lead to. It answers with the request's body.
type outside struct {
	received map[string]int // by key
	failing  float64        // the share of attempts that it takes, and then fails
}

type way struct{ *process }

func (p *process) wayOut() env.Outbound {
	if p.Kind != member.Regional {
		return nil
	}
	return way{p}
}

func (w way) Send(_, request []byte, done func([]byte)) {
	var r outbound.Request
	service := &w.world.post.outside
	if wire.MustDecode(request, &r); service.received == nil {
		service.received = map[string]int{}
	}
	service.received[r.Key]++
	w.tracef(w.Name, "SENDS THE REQUEST %s", r.Key)
	response := outbound.Response{Status: 200, Body: r.Body}
	if w.chance(service.failing) {
		response = pick(w.rand, outbound.Response{Status: 503}, outbound.Response{Failure: "no answer"})
	}
	w.after(between(w.rand, time.Millisecond, 300*time.Millisecond), func() {
		if w.alive() {
			w.post(func() { done(wire.Encode(&response)) })
		}
	})
}
