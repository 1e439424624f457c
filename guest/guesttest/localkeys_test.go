package guesttest_test

import (
	"strings"
	"testing"

	"tagalong/guest"
	"tagalong/guest/guesttest"
)

func TestALocalKeyTakesNoAdd(t *testing.T) {
	w := guesttest.New(t, guest.Define("whereabouts", guest.Causal).LocalKeys("p/").
		Write("add", guest.NoPlayers, func(c *guest.Call) ([]byte, error) { c.Add(string(c.Argument()), 1); return nil, nil }))
	w.Want("whereabouts/g", "add", "visits", "")
	if _, err := w.Call("whereabouts/g", "add", "p/ann"); err == nil || !strings.Contains(err.Error(), "only put or deleted") {
		t.Errorf("it gives %v", err)
	}
}
