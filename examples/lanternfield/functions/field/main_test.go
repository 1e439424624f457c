package main

import (
	"testing"

	"tagalong/examples/lanternfield/season"
	"tagalong/guest"
	"tagalong/guest/guesttest"
)

// tally stands in for a function that is only sent to, and counts what it is sent.
func tally(function, method string) *guest.Function {
	return guest.Define(function, guest.Strict).
		Write(method, guest.NoPlayers, func(c *guest.Call) ([]byte, error) { c.Add("n", 1); return nil, nil }).
		Read("n", guest.NoPlayers, func(c *guest.Call) ([]byte, error) { return []byte{'0' + byte(c.Count("n"))}, nil })
}

func TestALanternGoesToOnePlayerUntilItIsRelit(t *testing.T) {
	w := guesttest.New(t, field, tally("inventory", "grant"), tally("score", "add"), tally("board", "add"))
	take := func(player string) error {
		_, err := w.CallAs(player, "field/0,0", "take", `{"spot":3,"team":"moths"}`)
		return err
	}
	if first, second := take("ann"), take("bob"); first != nil || second == nil {
		t.Fatalf("the first taker got %v, and the second %v", first, second)
	}
	w.Want("inventory/bob", "n", "", "0")
	w.Advance(relightAfter)
	if err := take("bob"); err != nil {
		t.Fatal(err)
	}
	w.Want("inventory/ann", "n", "", "1")
	w.Want("inventory/bob", "n", "", "1")
	w.Want("score/moths", "n", "", "2")
	w.Want("board/"+season.Shard("bob", w.Now()), "n", "", "1")
}
