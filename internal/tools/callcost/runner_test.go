package callcost

import (
	"bytes"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
)

var levels = map[string]call.Level{"inventory": call.Strict, "score": call.Bounded, "presence": call.Causal}

// runner uses a group's state as the sample functions do, with no sandbox.
type runner struct{}

func (*runner) Loaded(string) bool              { return true }
func (*runner) Load(_ string, done func(error)) { done(nil) }

func (r *runner) Run(inv *function.Invocation, done func(function.Outcome)) {
	outcome, _ := r.Try(inv)
	done(outcome)
}

var result = []byte(`{"count":1234}`)

func (*runner) Overturn(*function.Invocation, *call.Error) {}

func (*runner) Try(inv *function.Invocation) (function.Outcome, bool) {
	outcome := function.Outcome{Result: result, Shareable: true}
	switch presence := inv.Group.Function == "presence"; {
	case inv.Write && presence:
		outcome.Blind, outcome.Observed = true, inv.Now.UnixMilli()
		const lifetime = 10 * time.Minute
		ends := inv.Now.Add(lifetime).UnixMilli()
		outcome.Effects = []function.Effect{{Op: function.Put, Key: string(inv.Argument[:8]), Value: bytes.Clone(inv.Argument), At: ends, N: lifetime.Milliseconds()}}
	case inv.Write:
		inv.State.Entry("total")
		outcome.Effects = []function.Effect{{Op: function.Add, Key: "total", N: 1}}
	case inv.Group.Function == "score":
		inv.State.Get("total")
	default:
		inv.State.Scan("", "", visitAll)
	}
	return outcome, true
}

func visitAll(_, _ []byte) bool { return true }
