package directory

import (
	"time"

	"tagalong/internal/function"
	"tagalong/internal/node/mutant"
	"tagalong/internal/wire"
)

// Recover is the method that begins a lost group's next generation, on the disks that the request's entry names, heir first.
// That entry has the number of the config which was found to be lost. It gives the group's entry as it then stands, or nothing.
const Recover = "recover"

func (r Rules) recover(keys function.State, req *Request, now time.Time) function.Outcome {
	var last Entry
	outcome, wanted := r.run(keys, Get, req, now), &req.Entry
	if wire.Decode(outcome.Result, &last) != nil || last.Deleted() || req.Group.System() || len(wanted.Config.Voters) == 0 || last.Born != wanted.Born {
		return outcome
	}
	if last.Config.Number != wanted.Config.Number && !mutant.On("a group is recovered twice") {
		return outcome
	}
	last.Config = last.Config.Generation().Revival().RecoveryConfig(wanted.Config.Voters)
	value := wire.Encode(&last)
	return function.Outcome{Result: value, Effects: []function.Effect{{Op: function.Put, Key: entryKeys + string(req.Group), Value: value}}}
}
