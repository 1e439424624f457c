package guesttest_test

import (
	"testing"

	"tagalong/guest"
	"tagalong/guest/guesttest"
	"tagalong/guest/typed"
)

func TestCallsReadTheConfig(t *testing.T) {
	w := guesttest.New(t, guest.Define("shop", guest.Strict).
		Read("price", guest.NoPlayers, typed.Handler(func(c *guest.Call, _ struct{}) (int, error) { return typed.Config(c, "price", 10), nil })))
	for _, step := range [][2]string{{"7", "7"}, {"", "10"}} {
		w.SetConfig("price", step[0])
		w.Want("shop/ann", "price", "", step[1])
	}
	w.SetConfig("price", `"free"`)
	if _, err := w.Call("shop/ann", "price", ""); err == nil {
		t.Error("a text passes for a number")
	}
}
