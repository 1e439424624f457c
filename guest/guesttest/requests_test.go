package guesttest_test

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"tagalong/guest"
	"tagalong/guest/guesttest"
)

func TestAMessageToADeletedGroupComesBackToAClosedMethod(t *testing.T) {
	keep := func(c *guest.Call) ([]byte, error) {
		c.Put("got", c.Argument())
		return nil, nil
	}
	world := guesttest.New(t, guest.Define("giver", guest.Strict).
		Write("give", guest.NoPlayers, func(c *guest.Call) ([]byte, error) {
			c.SendOr("giver", "bob", "keep", []byte("7"), string(c.Argument()))
			return nil, nil
		}).
		Write("keep", guest.NoPlayers, keep).Write("open", guest.AnyPlayer, keep).
		Read("got", guest.NoPlayers, func(c *guest.Call) ([]byte, error) {
			got, _ := c.Get("got")
			return got, nil
		}))
	world.Want("giver/ann", "give", "keep", "")
	world.Want("giver/bob", "got", "", "7")
	world.Want("giver/ann", "got", "", "")
	world.Delete("giver/bob")
	world.Want("giver/ann", "give", "keep", "")
	world.Want("giver/ann", "got", "", `{"function":"giver","group":"bob","method":"keep","argument":7}`)
	if _, err := world.Call("giver/ann", "give", "open"); err == nil || !strings.Contains(err.Error(), "no player may call") {
		t.Errorf("a method that players may call takes replies: %v", err)
	}
}

func TestOnlyARequestThatGoesInOrderWaitsBehindOneThatFails(t *testing.T) {
	world := guesttest.New(t, guest.Define("pusher", guest.Strict).Write("push", guest.NoPlayers, func(c *guest.Call) ([]byte, error) {
		for _, path := range []string{"/broken", "/" + c.Group()} {
			c.Request(guest.Request{Endpoint: "push", Path: path, InOrder: c.Group() == "ordered"})
		}
		return nil, nil
	}))
	arrived := ""
	world.Endpoint("push", http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/broken" {
			w.WriteHeader(http.StatusGone)
		} else {
			arrived += r.URL.Path
		}
	}))
	world.Want("pusher/ordered", "push", "", "")
	world.Want("pusher/alone", "push", "", "")
	world.Delete("pusher/alone")
	if world.Advance(time.Minute); arrived != "/alone/ordered" || world.Failed() != 1 {
		t.Errorf("%s have arrived, and %d have failed", arrived, world.Failed())
	}
}
