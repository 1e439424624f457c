package invoke

import (
	"slices"

	"tagalong/internal/function"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/state"
)

const mostMemos, memoBytes = 4, 2 << 10

// Memos are a group's latest small reads. A run that asked for nothing but some keys goes the same way for as long as they hold the same,
// so writes to other keys cost its watchers no run. A memo is held against the state at each use, and so needs no word of any change.
type Memos struct{ all []*memo } // the last to be used first

type memo struct {
	code             function.Code
	method, argument string
	footprint        state.Footprint
	outcome          function.Outcome
}

// try is the Runner's, unless a memo has the job's outcome.
func (iv *Invoker) try(job *Job) (function.Outcome, bool) {
	memos := job.Memos
	if memos == nil {
		return iv.Runner.Try(&job.Invocation)
	}
	if i := slices.IndexFunc(memos.all, job.asks); i >= 0 {
		old := memos.all[i]
		if memos.all = slices.Delete(memos.all, i, i+1); old.footprint.Fits(job.values) || mutant.On("a memo outlasts its keys") {
			memos.all = slices.Insert(memos.all, 0, old)
			iv.Runs--
			return old.outcome, true
		}
	}
	m := &memo{code: job.Code, method: job.Method, footprint: state.Footprint{Room: memoBytes - len(job.Argument)}}
	job.values.Footprint = &m.footprint
	outcome, finished := iv.Runner.Try(&job.Invocation)
	job.values.Footprint = nil
	repeats := outcome.Shareable && !outcome.MayDrift() || mutant.On("a memo stands for any run")
	if finished && repeats && len(outcome.Result) <= m.footprint.Room {
		m.argument, m.outcome = string(job.Argument), outcome
		memos.all = append(memos.all[:min(len(memos.all), mostMemos-1)], m) // so that reads which never come again displace only each other
	}
	return outcome, finished
}

func (job *Job) asks(m *memo) bool {
	return (m.code == job.Code || mutant.On("a memo outlasts its code")) && m.method == job.Method && m.argument == string(job.Argument)
}
