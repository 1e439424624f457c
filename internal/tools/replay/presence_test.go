package replay

import (
	"testing"
	"time"

	"tagalong/internal/call"
)

func TestANeighbourhoodMustShowEachPlayersLastWrite(t *testing.T) {
	const first, second, third = `{"player":"a","lat":1}`, `{"player":"a","lat":2}`, `{"player":"a","lat":3}`
	r := roll{}
	write := func(method, argument string, at time.Duration, err *call.Error) {
		r.add(&result{step: &step{method: method, argument: []byte(argument)}, at: at, latency: 10, err: err}, err == nil)
	}
	want := func(listed string, at time.Duration, holds bool) {
		t.Helper()
		if err := r.check([]byte(`{"players":[`+listed+`]}`), at); (err == nil) != holds {
			t.Errorf("%q: got %v", listed, err)
		}
	}
	write("update", first, 0, nil)
	write("update", second, 5, nil) // before the first was answered
	want(first, 0, true)
	want(second, 0, true)
	want("", 0, false)
	want("", time.Hour, true)
	write("update", third, 20, call.Errorf(call.Timeout, "unknown"))
	write("leave", `{"player":"a"}`, 30, nil)
	want("", 0, true)
	want(third, 0, true)
	want(second, 0, false)
}
