package api_test

import (
	"regexp"
	"strings"
	"testing"
	"time"

	"tagalong/internal/api/apitest"
	"tagalong/internal/api/record"
	"tagalong/internal/call"
)

func startTimedNode(t *testing.T) *apitest.Node {
	n := apitest.Start(t, "a").Nodes[0]
	n.Script(func(req call.Request, done func(call.Reply)) {
		var reply call.Reply
		if req.Timed {
			reply.Timing = call.Timing{Function: 61 * time.Microsecond, Commit: 1500 * time.Microsecond, Forwarding: time.Millisecond}
			time.Sleep(reply.Timing.Total() + time.Millisecond)
		}
		if req.Method == "put" {
			reply.Err = call.Errorf(call.FunctionError, "no")
		}
		done(reply)
	})
	return n
}

func TestAPageCanReadServerTiming(t *testing.T) {
	n := startTimedNode(t)
	want := regexp.MustCompile(`^queue;dur=[1-9][0-9.]*, function;dur=0\.061, commit;dur=1\.5, forwarding;dur=1$`)
	if got := request(t, n, "POST /v1/call/f/g/put", "").want(t, 422).Header.Get("Server-Timing"); !want.MatchString(got) {
		t.Errorf("a refusal has the timing %q", got)
	}
	h := request(t, n, "POST /v1/call/f/g/get", "", "Authorization", "Bearer "+apitest.ServerToken, "Origin", "https://game.example").want(t, 200).Header
	if !want.MatchString(h.Get("Server-Timing")) || h.Get("Timing-Allow-Origin") != "*" || !strings.Contains(h.Get("Access-Control-Expose-Headers"), "Server-Timing") {
		t.Errorf("a page got %v", h)
	}
}

func TestASocketGetsOnlyTheTimingsThatItAsksFor(t *testing.T) {
	n := startTimedNode(t)
	k := login(t, n, apitest.ServerToken)
	for tag := range uint64(32) {
		r := onGroup(record.Call, tag+1, "g", "get")
		r.Request.Timed = tag == 5
		k.send(r)
		got := k.next(record.Result).Reply.Timing
		if asked := r.Request.Timed; asked && (got.Queue < time.Millisecond || got.Commit != 1500*time.Microsecond) || !asked && got != (call.Timing{}) {
			t.Errorf("call %d got %+v", tag, got)
		}
	}
	metrics := request(t, n, "GET /metrics", "").want(t, 200).body
	for _, line := range []string{`tagalong_call_part_seconds_count{part="queue"} 2`, `tagalong_call_part_seconds_sum{part="commit"} 0.003`} {
		if !strings.Contains(metrics, line+"\n") {
			t.Errorf("the metrics lack %s", line)
		}
	}
}
