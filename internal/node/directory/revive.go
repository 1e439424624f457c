package directory

import (
	"time"

	"tagalong/internal/function"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/state"
	"tagalong/internal/wire"
)

// Revive is the method that begins a deleted group's next generation, on the disks that the request's entry names.
// It gives the group's entry as it then stands, or nothing.
const Revive = "revive"

func (r Rules) revive(keys function.State, req *Request, now time.Time) function.Outcome {
	var last Entry
	outcome := r.run(keys, Get, req, now)
	if wire.Decode(outcome.Result, &last) != nil || !last.Deleted() || !r.Admit(req) {
		return outcome
	}
	req.Entry.Config = last.Config.Generation().Revival().FirstConfig(req.Entry.Config.Replicas())
	value := wire.Encode(&req.Entry)
	return function.Outcome{Result: value, Effects: []function.Effect{
		{Op: function.Put, Key: entryKeys + string(req.Group), Value: value},
		{Op: function.Delete, Key: remainsKeys + string(req.Group)},
	}}
}

// revived is true of a name whose entry must stay, since nothing else says which generation comes next.
func revived(keys function.State, group state.Group) bool {
	var entry Entry
	stored, _ := keys.Get(entryKeys + string(group))
	return wire.Decode(stored, &entry) == nil && entry.Config.Generation() > 0 && !mutant.On("a revived name is forgotten")
}

func livesAgain(stored []byte) bool {
	var entry Entry
	return wire.Decode(stored, &entry) == nil && entry.Config.Generation().Revived() && !entry.Deleted()
}
