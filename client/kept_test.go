package client_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"tagalong/client"
	"tagalong/internal/api/apitest"
	"tagalong/internal/call"
)

// A held call waits at a scripted node for the test's answer.
type held struct {
	call.Request
	done func(call.Reply)
}

// holdCalls gives a way to take the first call that has reached a node with an argument.
func (r *rig) holdCalls(n *apitest.Node) func(argument string) held {
	var calls []held
	n.Script(func(req call.Request, done func(call.Reply)) { calls = append(calls, held{req, done}) })
	return func(argument string) (h held) {
		r.Helper()
		r.Await(r, n.Name+" has a call with "+argument, func() bool {
			i := slices.IndexFunc(calls, func(h held) bool { return string(h.Argument) == argument })
			if i >= 0 {
				h = calls[i]
				calls = slices.Delete(calls, i, i+1)
			}
			return i >= 0
		})
		return h
	}
}

func (r *rig) answer(h held, reply call.Reply) { r.Turn(func() { h.done(reply) }) }

func causal(saved call.Saved, token string) call.Reply {
	return call.Reply{Level: call.Causal, Saved: saved, Session: token}
}

func begin(p *client.Client, req client.Request) <-chan client.Reply {
	ended := make(chan client.Reply, 1)
	p.Go(req, func(reply client.Reply, _ error) { ended <- reply })
	return ended
}

func argumentsOf(calls []call.Request) (all []string) {
	for _, c := range calls {
		all = append(all, string(c.Argument))
	}
	return all
}

func TestALocalWriteIsNotSentAheadOfAnEarlierOne(t *testing.T) {
	bothWays(t, func(r *rig) {
		next, heard := r.holdCalls(r.a), make(chan struct{}, 1000)
		saves(r.b, call.SavedYes)
		p := r.pool.NewClient(client.Options{Entries: entries(r.a), OnAttempt: func(client.Attempt) { heard <- struct{}{} }})
		first, second := begin(p, put("1")), begin(p, put("2"))
		next("1")
		r.answer(next("2"), causal(call.SavedLocal, "a2"))
		<-heard
		p.SetEntries(entries(r.b)...)
		r.a.Stop()
		if err := errors.Join(errOf(<-first), errOf(<-second), p.Flush(r.Context())); err != nil {
			r.Fatal(err)
		}
		got := r.b.Received()
		unordered := slices.DeleteFunc(slices.Clone(got), func(c call.Request) bool { return len(c.Order.After) > 0 })
		if string(unordered[0].Argument) != "1" || strings.Contains(unordered[0].Session, "a2") {
			r.Errorf("b got %+v", got)
		}
	})
}

func errOf(reply client.Reply) error {
	if reply.Err != nil {
		return reply.Err
	}
	return nil
}

func TestAKeptWriteFollowsOneThatWasSavedBesideIt(t *testing.T) {
	bothWays(t, func(r *rig) {
		next := r.holdCalls(r.a)
		saves(r.b, call.SavedYes)
		p := r.player(r.a)
		first, second := begin(p, put("1")), begin(p, put("2"))
		one, two := next("1"), next("2")
		r.answer(one, causal(call.SavedYes, "a1"))
		<-first
		r.answer(two, causal(call.SavedLocal, "a2"))
		<-second
		p.SetEntries(entries(r.b)...)
		r.a.Stop()
		if err := p.Flush(r.Context()); err != nil {
			r.Fatal(err)
		}
		if got := r.b.Received()[0].Session; got != "a1,~a2" {
			r.Errorf("the second write is sent again with the session %q", got)
		}
	})
}

func TestFlushNamesEveryWriteThatMayBeLost(t *testing.T) {
	r := start(t, client.Config{})
	saves(r.a, call.SavedLocal)
	p, elsewhere := r.player(r.a), put("3")
	elsewhere.Group = "other"
	ids := []string{r.call(p, put("1")).ID, r.call(p, put("2")).ID, r.call(p, elsewhere).ID}
	r.a.Script(refuse(call.FunctionError, false))
	err := p.Flush(t.Context())
	for _, id := range ids {
		if e, _ := errors.AsType[*client.Error](err); e == nil || !strings.Contains(e.Detail, id) {
			t.Errorf("%s is not in %v", id, err)
		}
	}
}

func TestClosingEndsAFlush(t *testing.T) {
	r := start(t, client.Config{})
	saves(r.a, call.SavedLocal)
	p, flushed := r.player(r.a), make(chan error, 1)
	r.call(p, put("1"))
	go func() { flushed <- p.Flush(t.Context()) }()
	_ = p.Close()
	apitest.Await(t, "Flush has returned", func() bool { return len(flushed) > 0 })
	if e, _ := errors.AsType[*client.Error](<-flushed); e == nil || !e.MaybeApplied {
		t.Errorf("it gave %v", e)
	}
}

func TestACallOwnsItsArgument(t *testing.T) {
	loggedIn := make(chan struct{})
	r := start(t, client.Config{HTTP: true, TokenSource: func(context.Context) (string, error) {
		<-loggedIn
		return apitest.AdminToken, nil
	}})
	req := put("mine")
	ctx, cancel := context.WithCancel(t.Context())
	p := r.pool.NewClient(client.Options{Entries: entries(r.a), Carry: func(_ string, _ bool, arrive func()) {
		arrive()
		cancel()
	}})
	if _, err := p.Call(ctx, req); !errors.Is(err, context.Canceled) {
		t.Fatal(err)
	}
	copy(req.Argument, "next")
	close(loggedIn)
	r.Await(t, "the attempt has arrived", func() bool { return len(r.a.Calls) > 0 })
	if got := argumentsOf(r.a.Received()); got[0] != "mine" {
		t.Errorf("it carried %q", got)
	}
}

func TestClosingTellsWhatTheUnsavedWritesMustFollow(t *testing.T) {
	r := start(t, client.Config{})
	p := r.player(r.a)
	saves(r.a, call.SavedYes)
	r.call(p, put("1"))
	saves(r.a, call.SavedLocal)
	r.call(p, put("2"))
	if left, _ := errors.AsType[*client.UnsavedError](p.Close()); left == nil || !slices.Equal(left.Sessions, []string{fmt.Sprintf("%s=~a2,%[1]s=a1,a1", left.Writes[0].ID)}) {
		t.Errorf("it gave %+v", left)
	}
}

func TestFlushNamesAWriteWhoseMethodHasBecomeARead(t *testing.T) {
	bothWays(t, func(r *rig) {
		saves(r.a, call.SavedLocal)
		p := r.player(r.a)
		id := r.call(p, put("1")).ID
		saves(r.a, 0)
		if e, _ := errors.AsType[*client.Error](p.Flush(r.Context())); e == nil || !e.MaybeApplied || !strings.Contains(e.Detail, id) {
			r.Errorf("it gave %v", e)
		}
	})
}
