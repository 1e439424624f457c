package main

import (
	"testing"
	"time"

	"tagalong/guest/guesttest"
)

func TestAReaderGetsWhatItHasNotSeen(t *testing.T) {
	w := guesttest.New(t, chat)
	w.Want("chat/moths", "since", `{}`, `{"n":0,"lines":[]}`)
	for _, text := range []string{"hello", "again"} {
		if _, err := w.CallAs("ann", "chat/moths", "say", `{"from":"bob","text":"`+text+`"}`); err != nil {
			t.Fatal(err)
		}
	}
	w.Want("chat/moths", "since", `{"n":1}`, `{"n":2,"lines":[{"n":2,"from":"ann","text":"again"}]}`)
	w.Want("chat/moths", "since", `{"n":9}`, `{"n":2,"lines":[]}`)
}

func TestAPlayerIsOnlineUntilTheGraceIsOver(t *testing.T) {
	w := guesttest.New(t, chat)
	stop, err := w.Attend("ann", "chat/moths", `{}`)
	if err != nil {
		t.Fatal(err)
	}
	stop()
	w.Advance(9 * time.Second)
	w.Want("chat/moths", "online", `{}`, `[{"player":"ann","since":1893456000000}]`)
	w.Advance(time.Second)
	w.Want("chat/moths", "online", `{}`, `[]`)
}
