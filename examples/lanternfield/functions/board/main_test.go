package main

import (
	"testing"

	"tagalong/guest/guesttest"
)

func TestThePodiumHasTheLeadersOfItsSeasonsShards(t *testing.T) {
	w := guesttest.New(t, board, podium)
	w.Want("board/s1/0", "add", `[{"player":"ann","points":3},{"player":"bob","points":9}]`, `{}`)
	w.Want("board/s1/1", "add", `[{"player":"cy","points":5}]`, `{}`)
	w.Want("board/s2/0", "add", `[{"player":"ann","points":1}]`, `{}`)
	w.Advance(publishAfter)
	w.Want("podium/s1", "top", ``, `[{"player":"bob","points":9},{"player":"cy","points":5},{"player":"ann","points":3}]`)
	w.Want("podium/s2", "top", ``, `[{"player":"ann","points":1}]`)

	w.Want("board/s1/0", "add", `[{"player":"ann","points":3}]`, `{}`)
	w.Want("board/s1/0", "forget", `{"player":"bob"}`, `{}`)
	w.Advance(publishAfter)
	w.Want("podium/s1", "top", ``, `[{"player":"ann","points":6},{"player":"cy","points":5}]`)

	w.Advance(kept)
	if _, err := w.Call("board/s1/0", "around", `{"player":"ann"}`); err == nil {
		t.Error("an old season is still there")
	}
}
