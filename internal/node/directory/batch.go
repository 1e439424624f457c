package directory

import (
	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node/mutant"
	"tagalong/internal/wire"
)

// Batch is the method that takes Steps of one shard, in order and as one write. It gives Results.
const Batch = "batch"

// Step is a Get, a Birth or a Publish.
type Step struct {
	Method string
	Request
}

// Code implements wire.Value.
func (s *Step) Code(c *wire.Coder) {
	wire.String(c, &s.Method)
	s.Request.Code(c)
}

// Steps is the argument of Batch.
type Steps []Step

// Code implements wire.Value.
func (s *Steps) Code(c *wire.Coder) { wire.Slice(c, (*[]Step)(s)) }

// Results has what each step would have given by itself.
type Results [][]byte

// Code implements wire.Value.
func (r *Results) Code(c *wire.Coder) { wire.Each(c, (*[][]byte)(r), wire.Bytes) }

func (r Rules) runBatch(inv *function.Invocation) (outcome function.Outcome) {
	var steps Steps
	if err := wire.Decode(inv.Argument, &steps); err != nil {
		return function.Outcome{Err: call.Errorf(call.BadRequest, "directory batch: %v", err)}
	}
	results, keys := make(Results, len(steps)), overlay{inv.State, make(map[string][]byte, len(steps))}
	for i := range steps {
		step := r.run(keys, steps[i].Method, &steps[i].Request, inv.Now)
		if step.Err != nil {
			return step
		}
		results[i], outcome.Effects = step.Result, append(outcome.Effects, step.Effects...)
		for _, put := range mutant.Zero("batch overlooks its own writes", step.Effects) {
			keys.written[put.Key] = put.Value
		}
	}
	outcome.Result = wire.Encode(&results)
	return outcome
}

// overlay lets a step get what those before it have put.
type overlay struct {
	function.State
	written map[string][]byte
}

func (o overlay) Get(key string) ([]byte, bool) {
	if value, ok := o.written[key]; ok {
		return value, true
	}
	return o.State.Get(key)
}
