package main

import (
	"errors"
	"testing"

	"tagalong/guest/guesttest"
)

func TestAPlayerMayOnlyReadAScore(t *testing.T) {
	world := guesttest.New(t, score)
	world.Want("score/moths", "add", `{"n":3}`, `{"total":3}`)
	if _, err := world.CallAs("eve", "score/moths", "add", `{"n":-3}`); !errors.Is(err, guesttest.ErrForbidden) {
		t.Errorf("a player's add gave %v", err)
	}
	if got, err := world.CallAs("eve", "score/moths", "get", ``); got != `{"total":3}` {
		t.Errorf("a player's get gave %s, %v", got, err)
	}
}
