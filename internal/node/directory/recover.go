package directory

import (
	"time"

	"tagalong/internal/function"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/state"
	"tagalong/internal/wire"
)

// Recover is the method that begins a lost group's next generation, on the disks that the request's entry names, heir first.
// That entry has the number of the config which was found to be lost. It gives the group's entry as it then stands, or nothing.
const Recover = "recover"

// BlobFunction is that of the system groups in which modules are stored.
const BlobFunction = "$blob"

// Recoverable is false of the platform's records, on which other groups rely. A blob never changes, and its module's hash shows whether it is right.
func Recoverable(g state.Group) bool { return !g.System() || g.Public().Function == BlobFunction }

func (r Rules) recover(keys function.State, req *Request, now time.Time) function.Outcome {
	var last Entry
	outcome, wanted := r.run(keys, Get, req, now), &req.Entry
	if wire.Decode(outcome.Result, &last) != nil || last.Deleted() || !Recoverable(req.Group) || len(wanted.Config.Voters) == 0 || last.Born != wanted.Born {
		return outcome
	}
	if last.Config.Number != wanted.Config.Number && !mutant.On("a group is recovered twice") {
		return outcome
	}
	last.Config = last.Config.Generation().Revival().RecoveryConfig(wanted.Config.Voters)
	value := wire.Encode(&last)
	return function.Outcome{Result: value, Effects: []function.Effect{{Op: function.Put, Key: entryKeys + string(req.Group), Value: value}}}
}
