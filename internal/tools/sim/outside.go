package sim

import (
	"time"

	"tagalong/internal/env"
	"tagalong/internal/member"
	"tagalong/internal/outbound"
)

// outside is the one service that all endpoints lead to. It gives its answer, and how long that takes.
type outside func(*outbound.Request) (outbound.Response, time.Duration)

type way struct{ *process }

func (p *process) wayOut() env.Outbound {
	if p.Kind != member.Regional {
		return nil
	}
	return way{p}
}

func (w way) Send(_, request []byte, done func([]byte)) {
	r := outbound.RequestIn(request)
	w.tracef(w.Name, "SENDS THE REQUEST %s: %s", r.Key, r.Body)
	response, wait := w.service(r)
	w.after(wait, func() {
		if w.alive() {
			w.post(func() { done(response.Bytes()) })
		}
	})
}
