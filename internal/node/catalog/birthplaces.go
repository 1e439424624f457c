package catalog

import (
	"cmp"
	"slices"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node/directory"
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
	"tagalong/internal/wire"
)

// The root records each birthplace before a name is minted for it, and each function that has such names, so that a roll call
// knows whose silence matters. They are not part of the nodes' copies, since only a roll call reads them.
const (
	addBirthplaceMethod  = "add birthplace"
	dropBirthplaceMethod = "drop birthplace"
	birthplacesMethod    = "birthplaces"

	birthplaceKeys = "p"
	mintingKeys    = "m" // a function
)

// Birthplace is a set of first seats, on which groups may be born before the directory hears of them, under names minted in an era.
type Birthplace struct {
	Era   uint64
	Seats []state.SeatID
}

// Code implements wire.Value.
func (b *Birthplace) Code(c *wire.Coder) {
	wire.Uint(c, &b.Era)
	wire.Slice(c, &b.Seats)
}

// key holds all of the record. Nodes that mint for the same seats share one.
func (b *Birthplace) key() string {
	byNode := func(a, b state.SeatID) int { return cmp.Compare(a.Node, b.Node) }
	return birthplaceKeys + string(wire.Encode(&Birthplace{b.Era, slices.SortedFunc(slices.Values(b.Seats), byNode)}))
}

type birthplaceRequest struct {
	Birthplace
	Function string
}

// DropBirthplace is for one that hides no group, and can bear no more.
func (k *Catalog) DropBirthplace(b Birthplace, done func(*call.Error)) {
	k.askRoot(dropBirthplaceMethod, b, func(a *route.Answer) { done(a.Err) })
}

// BirthplacesOn gives those at which a function's groups may be born, and that have a seat on one of the disks or on an earlier disk of its node.
func (k *Catalog) BirthplacesOn(function string, disks []state.SeatID, done func([]Birthplace, *call.Error)) {
	if len(disks) == 0 {
		done(nil, nil)
	} else {
		k.findBirthplaces(birthplaceRequest{Birthplace{Seats: disks}, function}, done)
	}
}

// SpentBirthplaces gives those of a past era, and those that have lost a disk.
func (k *Catalog) SpentBirthplaces(done func([]Birthplace, *call.Error)) {
	wanted := Birthplace{Era: k.era.Floor}
	for _, m := range k.Members() {
		if m.Incarnation > 1 {
			wanted.Seats = append(wanted.Seats, state.SeatID{Node: m.ID, Incarnation: m.Incarnation - 1})
		}
	}
	k.findBirthplaces(birthplaceRequest{Birthplace: wanted}, done)
}

func (k *Catalog) findBirthplaces(wanted birthplaceRequest, done func([]Birthplace, *call.Error)) {
	k.askRoot(birthplacesMethod, wanted, func(a *route.Answer) {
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

func (r root) addBirthplace(req birthplaceRequest) (outcome function.Outcome) {
	for _, key := range []string{req.key(), mintingKeys + req.Function} {
		if _, known := r.Get(key); !known {
			outcome.Effects = append(outcome.Effects, function.Effect{Op: function.Put, Key: key})
		}
	}
	return outcome
}

func (r root) dropBirthplace(b Birthplace) function.Outcome {
	return function.Outcome{Effects: []function.Effect{{Op: function.Delete, Key: b.key()}}}
}

// birthplaces gives those before the request's era, and those on its disks.
func (r root) birthplaces(wanted birthplaceRequest) function.Outcome {
	named := func(seat state.SeatID) bool {
		return slices.ContainsFunc(wanted.Seats, func(disk state.SeatID) bool { return seat.Node == disk.Node && seat.Incarnation <= disk.Incarnation })
	}
	found, whole := []Birthplace{}, true
	if _, mints := r.Get(mintingKeys + wanted.Function); mints || wanted.Function == "" {
		r.Scan(birthplaceKeys, "", func(key, _ []byte) bool {
			var b Birthplace
			if whole = wire.Decode(key[len(birthplaceKeys):], &b) == nil; b.Era < wanted.Era || slices.ContainsFunc(b.Seats, named) {
				found = append(found, b)
			}
			return whole
		})
	}
	if !whole {
		return damagedRoot()
	}
	return function.Outcome{Result: toJSON(found)}
}
