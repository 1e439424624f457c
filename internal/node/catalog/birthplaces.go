package catalog

import (
	"slices"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node/directory"
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
	"tagalong/internal/node/wire"
)

// The root records each birthplace before a name is minted for it, so that a roll call knows whose silence matters.
// They are not part of the nodes' copies, since only a roll call reads them.
const (
	addBirthplaceMethod  = "add birthplace"
	dropBirthplaceMethod = "drop birthplace"
	birthplacesMethod    = "birthplaces"
	birthplaceKeys       = "p"
)

// Birthplace is a set of first seats, on which groups of a function may be born before the directory hears of them.
type Birthplace struct {
	Function string
	Seats    []state.SeatID
}

func (b *Birthplace) key() string {
	key := birthplaceKeys + b.Function + "/"
	for _, seat := range slices.SortedFunc(slices.Values(b.Seats), func(a, b state.SeatID) int { return int(a.Node) - int(b.Node) }) {
		key += string(wire.Encode(&seat))
	}
	return key
}

// AddBirthplace tells done, perhaps at once, that the root has recorded a birthplace, and that the copy is no older than that record.
func (k *Catalog) AddBirthplace(b Birthplace, done func(*call.Error)) {
	key := b.key()
	awaiting, asked := k.birthplaces[key]
	if asked && awaiting == nil {
		done(nil)
		return
	}
	if k.birthplaces[key] = append(awaiting, done); asked {
		return
	}
	finish := func(err *call.Error) {
		awaiting := k.birthplaces[key]
		if k.birthplaces[key] = nil; err != nil {
			delete(k.birthplaces, key)
			err = call.Errorf(call.NoQuorum, "the root is out of reach: %s", err.Detail)
		}
		for _, done := range awaiting {
			done(err)
		}
	}
	k.askRoot(addBirthplaceMethod, b, func(a *route.Answer) {
		if a.Err != nil {
			finish(a.Err)
		} else {
			k.Refresh(finish)
		}
	})
}

// DropBirthplace is for one that hides no group, and can bear no more.
func (k *Catalog) DropBirthplace(b Birthplace, done func(*call.Error)) {
	k.askRoot(dropBirthplaceMethod, b, func(a *route.Answer) { done(a.Err) })
}

// Birthplaces gives those of a function, or of all if none is named, that have a seat on one of the disks or on an earlier disk of its node.
func (k *Catalog) Birthplaces(function string, disks []state.SeatID, done func([]Birthplace, *call.Error)) {
	if len(disks) == 0 {
		done(nil, nil)
		return
	}
	k.askRoot(birthplacesMethod, Birthplace{function, disks}, func(a *route.Answer) {
		var found []Birthplace
		if a.Err != nil || !fromJSON(a.Result, &found) {
			done(nil, call.Errorf(call.NoQuorum, "the root is out of reach"))
			return
		}
		done(found, nil)
	})
}

// askRoot runs a method that is safe to repeat.
func (k *Catalog) askRoot(method string, argument any, done func(*route.Answer)) {
	k.router.Send(&route.Call{Group: directory.Root, Method: method, Argument: toJSON(argument)}, route.Options{}, done)
}

func (r root) addBirthplace(b Birthplace) function.Outcome {
	if _, known := r.Get(b.key()); known {
		return function.Outcome{}
	}
	return function.Outcome{Effects: []function.Effect{{Op: function.Put, Key: b.key(), Value: toJSON(b)}}}
}

func (r root) dropBirthplace(b Birthplace) function.Outcome {
	return function.Outcome{Effects: []function.Effect{{Op: function.Delete, Key: b.key()}}}
}

func (r root) birthplaces(wanted Birthplace) function.Outcome {
	named := func(seat state.SeatID) bool {
		return slices.ContainsFunc(wanted.Seats, func(disk state.SeatID) bool { return seat.Node == disk.Node && seat.Incarnation <= disk.Incarnation })
	}
	prefix, whole := birthplaceKeys, true
	if wanted.Function != "" {
		prefix += wanted.Function + "/"
	}
	var found []Birthplace
	r.Scan(prefix, "", func(_, stored []byte) bool {
		var b Birthplace
		if whole = fromJSON(stored, &b); slices.ContainsFunc(b.Seats, named) {
			found = append(found, b)
		}
		return whole
	})
	if !whole {
		return damagedRoot()
	}
	return function.Outcome{Result: toJSON(found)}
}
