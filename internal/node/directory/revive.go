package directory

import (
	"slices"
	"time"

	"tagalong/internal/function"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/state"
	"tagalong/internal/version"
	"tagalong/internal/wire"
)

// Revive is the method that begins a deleted group's next generation, on the disks that the request's entry names.
// It gives the group's entry as it then stands, or nothing.
const Revive = "revive"

// revivedKeys mark the names that a restore has revived. A later generation doesn't tell, since a recovery begins one too.
const revivedKeys = "v"

func (r Rules) revive(keys function.State, req *Request, now time.Time) function.Outcome {
	var last Entry
	outcome := r.run(keys, Get, req, now)
	if wire.Decode(outcome.Result, &last) != nil || !last.Deleted() || !r.Admit(req) {
		return outcome
	}
	req.Entry.Config = last.Config.Generation().Revival().FirstConfig(req.Entry.Config.Replicas())
	value := wire.Encode(&req.Entry)
	effects := []function.Effect{
		{Op: function.Put, Key: entryKeys + string(req.Group), Value: value},
		{Op: function.Delete, Key: remainsKeys + string(req.Group)},
	}
	if r.Cluster >= version.Fifth {
		effects = append(effects, function.Effect{Op: function.Put, Key: revivedKeys + string(req.Group), Value: []byte{1}})
	}
	return function.Outcome{Result: value, Effects: effects}
}

// revived is true of a name whose entry must stay, since nothing else says which generation comes next.
func revived(keys function.State, group state.Group) bool {
	var entry Entry
	stored, _ := keys.Get(entryKeys + string(group))
	return wire.Decode(stored, &entry) == nil && entry.Config.Generation() > 0 && !mutant.On("a revived name is forgotten")
}

func listRevived(keys function.State, req *Request) function.Outcome {
	kind := revivedKeys
	if mutant.On("a recovered group counts as revived") {
		kind = entryKeys
	}
	page := pageOf(keys, kind, req, func([]byte) bool { return true })
	page.Groups = slices.DeleteFunc(page.Groups, func(group state.Group) bool {
		var entry Entry
		stored, _ := keys.Get(entryKeys + string(group))
		return wire.Decode(stored, &entry) != nil || entry.Deleted() || !entry.Config.Generation().HasPast()
	})
	return function.Outcome{Result: wire.Encode(page)}
}
