package sandbox

import (
	"slices"
	"strings"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
)

const (
	versionsCounted = 6 // a staged one takes two
	maxCauseBytes   = 200
)

// outcomes counts how a method's runs have ended, for each version that has run lately.
type outcomes []versionOutcomes

type versionOutcomes struct {
	function.Outcomes
	code      function.Code
	crashedAt time.Duration
	cause     string
}

// Overturn implements function.Runner.
func (r *Runner) Overturn(inv *function.Invocation, why *call.Error) {
	r.lanes.Lock()
	defer r.lanes.Unlock()
	switch v := r.method(inv).outcomes.of(inv); {
	case v.Runs == v.Crashes+v.Refusals: // a deploy has dropped its count meanwhile
	case why.Crashed():
		v.crash(why)
	default:
		v.Runs--
	}
}

func (o *outcomes) note(inv *function.Invocation, outcome *function.Outcome) {
	v := o.of(inv)
	switch err := outcome.Err; {
	case err.Refused():
		v.Refusals++
	case err.Crashed(), err != nil && outcome.Overran:
		v.crash(err)
	case err != nil: // the node's own trouble says nothing of the code
		return
	}
	v.Runs++
}

func (v *versionOutcomes) crash(err *call.Error) {
	cause := firstLine(err.Detail)
	v.Crashes, v.crashedAt, v.cause = v.Crashes+1, monotonic(), strings.ToValidUTF8(cause[:min(len(cause), maxCauseBytes)], "")
}

func (v *versionOutcomes) crashedLately() bool {
	return v.Crashes > 0 && monotonic()-v.crashedAt < function.CrashShowsFor
}

func (o *outcomes) of(inv *function.Invocation) *versionOutcomes {
	for i := len(*o) - 1; i >= 0; i-- {
		if v := &(*o)[i]; v.Version == inv.Version && v.Staged == inv.Staged {
			return v
		}
	}
	*o = append(*o, versionOutcomes{Outcomes: function.Outcomes{Version: inv.Version, Staged: inv.Staged}, code: inv.Code})
	return &(*o)[len(*o)-1]
}

// trim keeps the last few to run, those from a version on, and those that have crashed lately.
func (o *outcomes) trim(since uint64) {
	older := max(len(*o)-versionsCounted, 0)
	*o = append(slices.DeleteFunc((*o)[:older], func(v versionOutcomes) bool { return v.Version < since && !v.crashedLately() }), (*o)[older:]...)
}

func (o outcomes) counts() (counts []function.Outcomes) {
	for _, v := range o {
		counts = append(counts, v.Outcomes)
	}
	return counts
}

// crashing lists the codes in use that have crashed lately, under whichever version.
func (o outcomes) crashing(d *function.Deployment, method string) (found []function.Crashing) {
	for _, v := range o {
		if staged := d.Stage != nil && v.code == d.Stage.Code; v.crashedLately() && (staged || v.code == d.Code) {
			found = function.JoinCrashing(found, function.Crashing{
				Function: d.Name, Method: method, Version: d.Version, Staged: staged, Crashes: v.Crashes, Ago: monotonic() - v.crashedAt, Cause: v.cause,
			})
		}
	}
	return found
}
