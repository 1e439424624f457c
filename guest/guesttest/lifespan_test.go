package guesttest_test

import (
	"testing"
	"time"

	"tagalong/guest"
	"tagalong/guest/guesttest"
)

func TestAGroupEndsOnceItsLifeSpanAndItsWorkAreOver(t *testing.T) {
	doing := func(do func(*guest.Call)) guest.Handler {
		return func(c *guest.Call) ([]byte, error) { do(c); return nil, nil }
	}
	w := guesttest.New(t, guest.Define("match", guest.Strict).Lifespan(time.Hour).
		Write("touch", guest.NoPlayers, doing(func(*guest.Call) {})).
		Write("ring", guest.NoPlayers, doing(func(c *guest.Call) { c.After("t", 2*time.Hour, "touch", nil) })).
		Write("beat", guest.NoPlayers, doing(func(c *guest.Call) { c.Every("t", 7*time.Minute, "touch", nil) })).
		Write("send", guest.NoPlayers, doing(func(c *guest.Call) { c.Send("nobody", "g", "touch", nil) })))
	ends := map[string]time.Duration{"touch": time.Hour, "beat": time.Hour, "ring": 2 * time.Hour, "send": 1000 * time.Hour}
	for method := range ends {
		w.Want("match/"+method, method, "", "")
	}
	for age := time.Minute; age < 3*time.Hour; age += time.Minute {
		w.Advance(time.Minute)
		for name, end := range ends {
			if _, err := w.Call("match/"+name, "touch", ""); (err != nil) != (age >= end) {
				t.Fatalf("after %v, %s gives %v", age, name, err)
			}
		}
	}
}
