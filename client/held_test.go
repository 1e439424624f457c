package client_test

import (
	"context"
	"errors"
	"slices"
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

func errOf(reply client.Reply) error {
	if reply.Err != nil {
		return reply.Err
	}
	return nil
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
