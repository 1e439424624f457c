package server

import (
	"errors"
	"sync"
	"sync/atomic"
	"testing"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/server/pki"
)

func TestAnEnrolledEdgeJoinsUnderItsNameOnce(t *testing.T) {
	c := newCluster(t)
	admin := c.e1.admin(c.AdminToken)
	enrol := func(name string) (token string) {
		eventually(t, func() (err error) { token, err = admin.Enrol(t.Context(), name); return err })
		return token
	}
	with := func(name, token string) *box {
		b := c.joiner(name)
		b.cfg.JoinToken = token
		return b
	}
	replaced, token := enrol("e2"), enrol("e2")
	with("e2", replaced).refuses("replaced")
	with("e3", token).refuses("another name")
	e2 := with("e2", token).start().awaitReady()
	c.add(e2, "team", 1)
	with("e2", token).refuses("has been used")
	e2.stop()
	e2.start().awaitReady().stop()
	c.add(with("e2", enrol("e2")).start().awaitReady(), "team", 2) // on a new disk

	// Of boxes that race through all seeds, one wins, and only it may ask again. None may pass for a regional.
	token = enrol("e4")
	ask := func(r joinRequest, seed *box) (err error) {
		eventually(t, func() error {
			if _, err = r.send(t.Context(), seed.cfg.PeerListen, c.Authority.Root.Fingerprint()); errors.Is(err, errJoinRefused) {
				return nil
			}
			return err
		})
		return err
	}
	key, _ := pki.NewKey()
	if ask(joinRequest{token, "e4", member.Regional, key}, c.r1) == nil {
		t.Error("an edge's token has let a regional in")
	}
	var racing sync.WaitGroup
	var winners atomic.Int32
	for _, seed := range []*box{c.r1, c.r2, c.r3, c.r1, c.r2, c.r3} {
		racing.Go(func() {
			key, _ := pki.NewKey()
			request := joinRequest{token, "e4", member.Edge, key}
			first, second := ask(request, seed), ask(request, c.r2)
			if first == nil {
				winners.Add(1)
			}
			if (first == nil) != (second == nil) {
				t.Errorf("a joiner got %v, and then %v", first, second)
			}
		})
	}
	if racing.Wait(); winners.Load() != 1 {
		t.Errorf("%d boxes have joined with one token", winners.Load())
	}

	token = enrol("e5")
	must(admin.Rotate(t.Context(), "edge-join"))
	with("e5", token).refuses("rotated")
	for name, code := range map[string]call.Code{"r2": call.Conflict, "no name": call.BadRequest} {
		if _, err := admin.Enrol(t.Context(), name); !hasCode(err, code) {
			t.Errorf("enrolling %q gives %v", name, err)
		}
	}

	token = enrol("e6")
	admin = c.e1.admin(must(admin.Rotate(t.Context(), "admin")))
	with("e6", token).refuses("rotated")
	with("e6", enrol("e6")).start().awaitReady()
}
