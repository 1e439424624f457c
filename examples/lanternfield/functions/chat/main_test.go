package main

import (
	"testing"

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
