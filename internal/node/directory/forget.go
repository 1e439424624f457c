package directory

import (
	"cmp"
	"encoding/binary"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node/minted"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/state"
	"tagalong/internal/wire"
)

// A deleted group's entry keeps its name from being born again. If the name was minted with a life span, the shard's horizon
// takes that over, and the entry goes: a name under the horizon that has no entry is deleted.
const (
	endedKeys  = "e" // the time from which an entry may go, and its group
	horizonKey = "h"

	forgetMethod = "forget" // and the name of the timer that calls it
	forgetEvery  = 10 * time.Minute
	forgetBatch  = 768 // keys
	// keptFor gives a sender time to learn whether its last message ran.
	keptFor = time.Hour
)

// Names is what a shard's node knows of minted names.
type Names interface {
	// Forgettable covers the names whose entries may go just now.
	Forgettable() minted.Horizon
	// MintedHere reports whether this cluster signed a name.
	MintedHere(state.Group) (bool, *call.Error)
}

func horizonOf(keys function.State) minted.Horizon {
	stored, _ := keys.Get(horizonKey)
	if len(stored) < 16 {
		return minted.Horizon{}
	}
	return minted.Horizon{Time: int64(binary.BigEndian.Uint64(stored)), Catalog: binary.BigEndian.Uint64(stored[8:]), Lags: minted.Lags(stored[16:])}
}

func storeHorizon(h minted.Horizon) function.Effect {
	value := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, uint64(h.Time)), h.Catalog)
	return function.Effect{Op: function.Put, Key: horizonKey, Value: append(value, h.Lags...)}
}

func forgetAt(at time.Time) function.Effect {
	return function.Effect{Op: function.SetTimer, Key: forgetMethod, Method: forgetMethod, At: at.UnixMilli()}
}

// planToForget follows the deletion of a group.
func planToForget(keys function.State, group state.Group, now time.Time) (effects []function.Effect) {
	b, shaped := minted.Parse(group)
	if !shaped || b.Ends == 0 {
		return nil
	}
	first := true
	keys.Scan(endedKeys, "", func(_, _ []byte) bool {
		first = false
		return false
	})
	if first { // shards take their turns at different moments
		effects = append(effects, forgetAt(now.Add(keptFor+time.Duration(Hash(group)%uint64(forgetEvery)))))
	}
	return append(effects, forgetFrom(max(b.Ends, now.Add(keptFor).Unix()), group))
}

func forgetFrom(seconds int64, group state.Group) function.Effect {
	return function.Effect{Op: function.Put, Key: string(binary.BigEndian.AppendUint64([]byte(endedKeys), uint64(seconds))) + string(group)}
}

// forget drops a batch of entries, in the write that raises the horizon over them.
func (r Rules) forget(keys function.State, now time.Time) (outcome function.Outcome) {
	horizon := r.Names.Forgettable()
	var due []string // keys
	var spent, lagging []state.Group
	var next time.Time
	keys.Scan(endedKeys, "", func(key, _ []byte) bool {
		at, group := int64(binary.BigEndian.Uint64(key[len(endedKeys):])), state.Group(key[len(endedKeys)+8:])
		switch own, err := r.Names.MintedHere(group); {
		case at > now.Unix() || err != nil || own && !horizon.Covers(group) && (!horizon.LagsFor(group) || mutant.On("a name that lags holds up its shard")):
			next = now.Add(forgetEvery)
		case len(due)+2*len(spent)+len(lagging) >= forgetBatch:
			next = now.Add(time.Second)
		case own && horizon.LagsFor(group): // it goes to the back, and holds up no other
			due, lagging = append(due, string(key)), append(lagging, group)
		case own:
			due, spent = append(due, string(key)), append(spent, group)
		default: // another cluster's name keeps its entry, and the horizon may never reach it
			due = append(due, string(key))
		}
		return next.IsZero()
	})
	for _, group := range lagging {
		outcome.Effects, next = append(outcome.Effects, forgetFrom(now.Add(keptFor).Unix(), group)), cmp.Or(next, now.Add(forgetEvery))
	}
	for _, group := range spent {
		if !revived(keys, group) {
			due = append(due, entryKeys+string(group), remainsKeys+string(group))
		}
	}
	for _, key := range due {
		if _, exists := keys.Get(key); exists {
			outcome.Effects = append(outcome.Effects, function.Effect{Op: function.Delete, Key: key})
		}
	}
	if len(due) > 0 && !mutant.On("a forgotten name is born again") {
		outcome.Effects = append(outcome.Effects, storeHorizon(horizon.Join(horizonOf(keys))))
	}
	if !next.IsZero() {
		outcome.Effects = append(outcome.Effects, forgetAt(next))
	}
	return outcome
}

// answerIfForgotten is for a name with no entry.
func (r Rules) answerIfForgotten(keys function.State, method string, req *Request) (_ function.Outcome, answered bool) {
	if r.Names == nil || !horizonOf(keys).Covers(req.Group) {
		return function.Outcome{}, false
	}
	if own, err := r.Names.MintedHere(req.Group); !own {
		return function.Outcome{Err: err}, err != nil
	}
	if method == Remains {
		return function.Outcome{Err: call.Errorf(call.RequestExpired, "%q ended so long ago that its message counts are gone", req.Group)}, true
	}
	b, _ := minted.Parse(req.Group)
	last := state.Header{Born: state.MintedBorn(req.Group, b.Nonce), Level: b.Level, Deleted: true}
	if method == Publish { // the name may have lapsed, and been born elsewhere
		last.Born = req.Entry.Born
	}
	return function.Outcome{Result: wire.Encode(new(EntryOf(&last)))}, true
}
