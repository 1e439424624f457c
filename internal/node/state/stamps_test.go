package state

import (
	"testing"

	"tagalong/internal/function"
)

// Whatever else a cut-off site took could be dropped with its sheet, or be wrong when it is merged.
func TestOnlyALonePutOrDeleteIsPortable(t *testing.T) {
	request := Request{Prefix: "local/", ID: ParseRequestID("01a2ff83-50ec-7000-8ba0-51494ea81e0b")}
	portable := func(ops ...function.Op) bool {
		run := function.Outcome{Blind: true}
		for _, op := range ops {
			run.Effects = append(run.Effects, function.Effect{Op: op, Key: "local/k"})
		}
		return request.Portable(&run)
	}
	for op := function.Put; op <= function.AddFor; op++ {
		if want := op == function.Put || op == function.Delete; portable(op) != want {
			t.Errorf("effect %d is portable: %v", op, !want)
		}
		if portable(function.Put, op) || portable(op, function.Put) {
			t.Errorf("effect %d is portable beside a put", op)
		}
	}
}
