package client_test

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"tagalong/client"
	"tagalong/internal/api/apitest"
	"tagalong/internal/call"
)

func TestALargeWriteIsSettledWithinWhatAPoorLinkCarries(t *testing.T) {
	large := strings.Repeat("x", 500_000)
	for level, settledBy := range map[call.Level]string{call.Strict: "", call.Causal: large} {
		r := start(t, client.Config{})
		r.a.Script(func(_ call.Request, done func(call.Reply)) { done(call.Reply{Level: level, Saved: call.SavedYes}) })
		p, old := r.player(r.a), put(large)
		r.call(p, put("start"))
		r.a.Script(refuse(call.Timeout, true))
		old.Once = true
		<-begin(p, old)
		next := r.holdCalls(r.a)
		begin(p, put("new"))
		if got := next(settledBy); settledBy != "" && got.Timeout < 20*time.Second {
			t.Errorf("the %v write is sent again with %v", level, got.Timeout)
		}
	}
}

func TestALargeArgumentIsNotHedgedWhileItMayBeOnItsWay(t *testing.T) {
	r := start(t, client.Config{})
	r.a.Script(hang)
	r.b.Script(hang)
	p, large, small := r.player(r.a, r.b), put(strings.Repeat("x", call.MaxArgumentBytes)), put("small")
	r.awaitEntry(p, r.a)
	small.Group = "other"
	begin(p, large)
	begin(p, small)
	r.Await(t, "the later call is hedged", func() bool { return slices.Contains(argumentsOf(r.b.Calls), "small") })
	if got := len(r.b.Received()); got != 1 {
		t.Errorf("%d calls were hedged", got)
	}
}

func TestOneLostSessionFailsOneCall(t *testing.T) {
	r := start(t, client.Config{})
	p, next := r.player(r.a), r.holdCalls(r.a)
	p.AddSession("f", "g", "lost")
	calls := []<-chan client.Reply{begin(p, read("g")), begin(p, read("g"))}
	both := []held{next(""), next("")}
	r.a.Script(nil)
	for _, h := range both {
		r.answer(h, call.Reply{Level: call.Causal, Session: "rest", Err: call.Errorf(call.SessionLost, "scripted")})
	}
	if first, second := (<-calls[0]).Err, (<-calls[1]).Err; first == nil || second != nil {
		t.Errorf("the calls gave %v and %v", first, second)
	}
}

// loggingIn gives a rig whose player gets tokens of a lifetime, and counts them.
func loggingIn(t *testing.T, lifetime time.Duration) (*rig, *atomic.Int32) {
	var admin *client.Admin
	logins := new(atomic.Int32)
	r := start(t, client.Config{HTTP: true, TokenSource: func(ctx context.Context) (string, error) {
		logins.Add(1)
		token, err := admin.MintToken(ctx, "alice", lifetime)
		return token.Token, err
	}})
	admin = client.NewAdmin(r.a.URL, client.Config{Token: apitest.AdminToken})
	return r, logins
}

func TestAPlainClientRenewsItsTokenUnrefused(t *testing.T) {
	r, logins := loggingIn(t, 4*time.Second)
	r.call(r.player(r.a), put(""))
	first := logins.Load()
	apitest.Await(t, "the token is renewed", func() bool { return logins.Load() > first })
}

func TestARequestBesideCallsOutlastsItsToken(t *testing.T) {
	r, _ := loggingIn(t, time.Hour)
	p := r.player(r.a)
	r.call(p, put(""))
	time.Sleep(time.Second) // the least time between two logins
	r.Turn(func() { r.Skew += 2 * time.Hour })
	if err := p.MoveTo(t.Context(), 0, 0); err != nil {
		t.Error(err)
	}
}

func TestAWriteInDoubtOverHTTPDoesNotEndAsUnauthenticated(t *testing.T) {
	var admin *client.Admin
	var logins atomic.Int32
	r := start(t, client.Config{HTTP: true, TokenSource: func(ctx context.Context) (string, error) {
		if logins.Add(1) == 1 {
			return "one that the entry refuses", nil
		}
		token, err := admin.MintToken(ctx, "alice", time.Hour)
		return token.Token, err
	}})
	admin = client.NewAdmin(r.a.URL, client.Config{Token: apitest.AdminToken})
	r.a.Script(func(call.Request, func(call.Reply)) {})
	ctx, giveUp := context.WithCancel(t.Context())
	defer giveUp()
	ended := make(chan client.Reply, 1)
	go func() {
		reply, _ := r.player(r.a).Call(ctx, put("1"))
		ended <- reply
	}()
	apitest.Await(t, "the write is sent again", func() bool { return len(r.a.Received()) > 0 })
	giveUp()
	if err := (<-ended).Err; err == nil || err.Code != call.Timeout || !err.MaybeApplied {
		t.Errorf("it ended with %+v", err)
	}
}
