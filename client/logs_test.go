package client_test

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"tagalong/client"
	"tagalong/internal/api/apitest"
	"tagalong/internal/call"
)

func TestAFullLogComesWholeInSmallPages(t *testing.T) {
	const kept = 500
	r, padding := start(t, client.Config{}), strings.Repeat("x", 3500)
	for i := range kept {
		r.b.API.FunctionLog(call.Group{Function: "f", Name: "g"}, "put", fmt.Sprint(i, padding))
	}
	lines := 0
	err := client.NewAdmin(r.a.URL, client.Config{Token: apitest.AdminToken}).Logs(t.Context(), "f", client.LogQuery{}, func(line client.LogLine) {
		if line.Text != fmt.Sprint(lines, padding) {
			t.Errorf("line %d is %.10s", lines, line.Text)
		}
		lines++
	})
	r.Turn(func() {
		if err != nil || lines != kept || r.b.LargestAnswer > 64<<10 {
			t.Errorf("got %d lines and %v, in pages of up to %d bytes", lines, err, r.b.LargestAnswer)
		}
	})
}

func TestAFollowerOfLogsSeldomAsksASilentNode(t *testing.T) {
	r := start(t, client.Config{})
	r.Turn(func() { r.c.Mute, r.b.Queries, r.c.Queries = true, 0, 0 })
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	lines := make(chan client.LogLine, 8)
	go func() {
		_ = client.NewAdmin(r.a.URL, client.Config{Token: apitest.AdminToken}).Logs(ctx, "f", client.LogQuery{Follow: true}, func(line client.LogLine) { lines <- line })
	}()
	r.Await(t, "seven rounds are over", func() bool { return r.b.Queries >= 7 })
	r.Turn(func() {
		if r.c.Mute = false; r.c.Queries > 3+r.b.Queries/8 {
			t.Errorf("it was asked in %d of %d rounds", r.c.Queries, r.b.Queries)
		}
	})
	r.c.API.FunctionLog(call.Group{Function: "f", Name: "g"}, "put", "back")
	if note, line := <-lines, <-lines; len(note.Silent) != 1 || line.Text != "back" {
		t.Errorf("got %+v and %+v", note, line)
	}
}
