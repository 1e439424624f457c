package main

import (
	"encoding/json"
	"net/http"
	"testing"
	"time"

	"tagalong/guest"
	"tagalong/guest/guesttest"
	"tagalong/guest/typed"
)

var inventory = guest.Define("inventory", guest.Strict).
	Write("grant", guest.NoPlayers, typed.Handler(func(c *guest.Call, g Goods) (int64, error) { return c.Add(g.Item, g.N), nil }))

func TestAPurchaseIsPaidOnceThoughTheStoreIsOut(t *testing.T) {
	world, out, keys := guesttest.New(t, shop, inventory), true, map[string]bool{}
	world.Endpoint("store", http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var claim Claim
		switch keys[r.Header.Get("Idempotency-Key")] = true; {
		case out:
			w.WriteHeader(http.StatusServiceUnavailable)
		case json.NewDecoder(r.Body).Decode(&claim) != nil || claim != Claim{"r1", "ann"} || r.URL.Path != "/verify":
			w.WriteHeader(http.StatusNotFound)
		default:
			_, _ = w.Write([]byte(`{"item":"lantern","n":5}`))
		}
	}))
	redeem := func(player, want string) {
		t.Helper()
		_, err := world.CallAs(player, "shop/r1", "redeem", ``)
		if got, _ := world.CallAs(player, "shop/r1", "state", ``); got != want || err != nil {
			t.Fatalf("%s's claim is %s, not %s: %v", player, got, want, err)
		}
	}
	if redeem("ann", `"checking"`); world.Failed() != 1 {
		t.Error("the request isn't kept")
	}
	out = false
	world.Advance(time.Second)
	redeem("ann", `"paid"`)
	redeem("bob", `"refused"`)
	if world.Want("inventory/ann", "grant", `{"item":"lantern"}`, "5"); len(keys) != 2 {
		t.Errorf("two requests had %d keys", len(keys))
	}
}

func TestAPurchaseThatTheStoreConfirmsLateIsPaidOnce(t *testing.T) {
	world := guesttest.New(t, shop, inventory)
	statuses := []int{http.StatusNotFound, http.StatusOK, http.StatusOK, http.StatusNotFound}
	world.Endpoint("store", http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.WriteHeader(statuses[0])
		statuses = statuses[1:]
		_, _ = w.Write([]byte(`{"item":"lantern","n":5}`))
	}))
	for range len(statuses) {
		_, _ = world.CallAs("ann", "shop/r1", "redeem", ``)
		world.Hold = true // so the last three are all under way at once
	}
	for world.Deliver() {
	}
	world.Want("inventory/ann", "grant", `{"item":"lantern"}`, "5")
	if got, _ := world.CallAs("ann", "shop/r1", "state", ``); got != `"paid"` {
		t.Errorf("the claim is %s", got)
	}
}

func TestAPlayerIsToldThatTheStoreIsNotAnswering(t *testing.T) {
	world := guesttest.New(t, shop, inventory)
	_, _ = world.CallAs("ann", "shop/r1", "redeem", ``)
	for _, step := range []struct {
		wait time.Duration
		want string
	}{{patience - time.Millisecond, `"checking"`}, {time.Millisecond, `"unanswered"`}} {
		world.Advance(step.wait)
		if got, _ := world.CallAs("ann", "shop/r1", "state", ``); got != step.want {
			t.Errorf("the claim is %s, not %s", got, step.want)
		}
	}
	if world.Failed() != 0 {
		t.Error("the request is still kept")
	}
}
