package calllog

import (
	"strconv"
	"strings"
	"testing"
	"time"

	"tagalong/internal/api/schema"
	"tagalong/internal/call"
)

func by(player, group string) *call.Request {
	return &call.Request{Group: call.Group{Function: "f", Name: group}, Method: "m", Caller: call.Caller{Kind: call.Player, ID: player}}
}

func TestAFloodLeavesTheOtherCalls(t *testing.T) {
	var l Log
	at := time.Unix(0, 0)
	l.Add(by("ann", "boss"), &call.Reply{Err: call.Crashf("%s", strings.Repeat("é", 500))}, 0, at)
	l.Add(by("bob", "ann/bag"), &call.Reply{Err: call.Errorf(call.Forbidden, "no")}, 0, at.Add(1))
	for i := range 3 * kept {
		l.Add(by("eve", "eve"), &call.Reply{Err: call.Errorf(call.Overloaded, "too many")}, 0, at.Add(2))
		l.Add(by("eve", strconv.Itoa(i)), &call.Reply{}, time.Second, at.Add(time.Duration(3+i)))
	}
	anns := l.Find(schema.CallQuery{Player: "ann", Limit: 9}, at)
	if len(anns) != 2 || anns[0].Caller != "player bob" || anns[1].Outcome != schema.Crashed || len(anns[1].Cause) > maxTextBytes+len("…") {
		t.Errorf("ann has %+v", anns)
	}
	if turnedAway := l.Find(schema.CallQuery{Player: "eve", Outcome: schema.Failed, Limit: 9}, at); len(turnedAway) != 1 || turnedAway[0].Repeats != 3*kept-1 {
		t.Errorf("eve has %+v", turnedAway)
	}
	if late := l.Find(schema.CallQuery{Outcome: schema.Late, Limit: 2 * kept}, at); len(late) != kept || late[0].Name != strconv.Itoa(3*kept-1) || late[kept-1].Name != strconv.Itoa(2*kept) {
		t.Errorf("%d late calls, from %+v", len(late), late[0])
	}
}

func TestAQuietNodeShowsNoCallForGood(t *testing.T) {
	var l Log
	at := time.Unix(0, 0)
	l.Add(by("ann", "ann"), &call.Reply{Err: call.Errorf(call.FunctionError, "that is your address already")}, 0, at)
	for age, want := range map[time.Duration]int{ShownFor - time.Second: 1, ShownFor: 0} {
		if found := l.Find(schema.CallQuery{Limit: 9}, at.Add(age)); len(found) != want {
			t.Errorf("after %v it shows %+v", age, found)
		}
	}
}

func BenchmarkAdd(b *testing.B) {
	var l Log
	req, reply := by("ann", "ann/bag"), &call.Reply{Err: call.Errorf(call.FunctionError, "too few coins")}
	req.ID = "0190b0c0-0000-7000-8000-000000000000"
	for b.Loop() {
		l.Add(req, reply, time.Millisecond, time.Time{})
	}
}
