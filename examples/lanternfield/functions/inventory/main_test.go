package main

import (
	"testing"

	"tagalong/guest/guesttest"
)

func TestTheFeedShowsWhoSpentWhat(t *testing.T) {
	world := guesttest.New(t, inventory)
	world.Want("inventory/ann", "grant", `{"item":"jade","n":3}`, `{"count":3}`)
	for range 2 { // the second is refused
		_, _ = world.CallAs("ann", "inventory/ann", "spend", `{"item":"jade","n":2}`)
	}
	if changes := world.Changes("inventory"); len(changes) != 2 || changes[1].Caller.ID != "ann" || changes[1].Set["i/jade"] != "1" {
		t.Errorf("the feed has %+v", changes)
	}
}
