package state

import (
	"slices"
	"strings"

	"tagalong/internal/call"
	"tagalong/internal/function"
)

// Cause is what has made a write, as its feed reports it.
type Cause struct {
	Method string
	Caller call.Caller
}

// The methods of the writes that the platform makes.
const (
	ExpireMethod = "$expire"
	ImportMethod = "$import"
	DeleteMethod = "$delete"
	PatchMethod  = "$patch"
	CopyMethod   = "$copy"
)

// Step is one of the sites' writes that a draft has merged.
type Step struct {
	Cause
	Version, FunctionVersion uint64
	Values                   []Change // that it wrote, as it left them
}

// endStep follows the merge of a write, which has raised the version.
func (d *Draft) endStep(cause Cause, functionVersion uint64, effects []function.Effect) {
	if !d.KeepsSteps {
		d.Cause = cause
		return
	}
	step := Step{Cause: cause, Version: d.Header.Version, FunctionVersion: functionVersion}
	for _, e := range effects {
		if ch, changed := d.changes.get(valueKeys + e.Key); changed && onValue(e) {
			step.Values = append(step.Values, ch)
		}
	}
	slices.SortFunc(step.Values, func(a, b Change) int { return strings.Compare(a.Key, b.Key) })
	step.Values = slices.CompactFunc(step.Values, func(a, b Change) bool { return a.Key == b.Key })
	d.Steps = append(d.Steps, step)
}
