package sim

import (
	"time"

	"tagalong/internal/env"
	"tagalong/internal/member"
	"tagalong/internal/outbound"
)

// outside is the one service that all endpoints lead to. It gives its answer, and how long that takes.
type outside func(*outbound.Request) (outbound.Response, time.Duration)

type way struct{ *Process }

func (p *Process) wayOut() env.Outbound {
	if p.Kind != member.Regional {
		return nil
	}
	return way{p}
}

func (w way) Send(_, request []byte, date time.Time, done func([]byte)) {
	r := outbound.RequestIn(request)
	w.Tracef(w.Name, "SENDS THE REQUEST %s: %s", r.Key, r.Body)
	w.SignedAt = date
	response, wait := w.Service(r)
	w.After(wait, func() {
		if w.alive() {
			w.Post(func() { done(response.Bytes()) })
		}
	})
}
