package catalog

import (
	"cmp"
	"slices"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/member"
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
	lostPlaceKeys  = "l" // most of its disks were lost before they had answered a roll call
	mintingKeys    = "m" // a function
)

// Birthplace is a set of first voters, on which groups may be born before the directory hears of them, under names minted in an era.
type Birthplace struct {
	Era    uint64
	Voters []state.VoterID `json:"Seats"` // as the root's methods have always taken it
}

// Code implements wire.Value.
func (b *Birthplace) Code(c *wire.Coder) {
	wire.Uint(c, &b.Era)
	wire.Slice(c, &b.Voters)
}

// key holds all of the record. Nodes that mint for the same voters share one.
func (b *Birthplace) key(kind string) string {
	byNode := func(a, b state.VoterID) int { return cmp.Compare(a.Node, b.Node) }
	return kind + string(wire.Encode(&Birthplace{b.Era, slices.SortedFunc(slices.Values(b.Voters), byNode)}))
}

type birthplaceRequest struct {
	Birthplace
	Function string
	Lost     bool // of a drop; a search is then among the lost ones too
}

// AddBirthplace has the root record some voters in the present era.
func (k *Catalog) AddBirthplace(function string, voters []state.VoterID, done func(*call.Error)) {
	k.askRoot(addBirthplaceMethod, birthplaceRequest{Birthplace: Birthplace{k.eraOn(voters), voters}, Function: function}, func(a *route.Answer) { done(a.Err) })
}

// DropBirthplace is for one that hides no group, and can bear no more. If it is lost, the groups that it hid may have been lost with it.
func (k *Catalog) DropBirthplace(b Birthplace, lost bool, done func(*call.Error)) {
	k.askRoot(dropBirthplaceMethod, birthplaceRequest{Birthplace: b, Lost: lost}, func(a *route.Answer) { done(a.Err) })
}

// BirthplacesOn gives those at which a function's groups may be born, and that have a voter on one of the disks or on an earlier disk of its node.
func (k *Catalog) BirthplacesOn(function string, disks []state.VoterID, done func([]Birthplace, *call.Error)) {
	if len(disks) == 0 {
		done(nil, nil)
	} else {
		k.findBirthplaces(birthplaceRequest{Birthplace: Birthplace{Voters: disks}, Function: function}, done)
	}
}

// SpentBirthplaces gives those of a past era, and those with a disk that has since been lost or begun to drain.
func (k *Catalog) SpentBirthplaces(done func([]Birthplace, *call.Error)) {
	wanted := Birthplace{Era: k.era.Floor}
	for _, m := range k.Members() {
		if m.Standing != member.Active {
			wanted.Voters = append(wanted.Voters, state.VoterID{Node: m.ID, Incarnation: m.Incarnation})
		} else if m.Incarnation > 1 {
			wanted.Voters = append(wanted.Voters, state.VoterID{Node: m.ID, Incarnation: m.Incarnation - 1})
		}
	}
	k.findBirthplaces(birthplaceRequest{Birthplace: wanted}, func(found []Birthplace, err *call.Error) {
		done(slices.DeleteFunc(found, func(b Birthplace) bool { return !k.spent(b) }), err)
	})
}

func (k *Catalog) spent(b Birthplace) bool {
	return b.Era < k.era.Floor || slices.ContainsFunc(b.Voters, func(voter state.VoterID) bool {
		return k.Guard.Retired(voter.Node, voter.Incarnation) || k.leaves(voter) && k.versions[memberEntry(voter.Node)] > b.Era
	})
}

// Endangered reports whether a birthplace could be lost with nodes that are draining, if they were removed before it is dropped.
func (k *Catalog) Endangered(b Birthplace) bool {
	return k.spent(b) && !(&state.Config{Voters: b.Voters}).Quorum(k.stays)
}

// Cleared reports whether most of some first voters have said, after their last chance of a birth, that they hide no group.
func (k *Catalog) Cleared(voters []state.VoterID, done func(bool)) {
	k.findBirthplaces(birthplaceRequest{Birthplace: Birthplace{Voters: voters[:1]}, Lost: true}, func(found []Birthplace, err *call.Error) {
		done(err == nil && !slices.ContainsFunc(found, func(b Birthplace) bool {
			return len(b.Voters) == len(voters) && !slices.ContainsFunc(voters, func(voter state.VoterID) bool { return !slices.Contains(b.Voters, voter) })
		}))
	})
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
	k.send(&route.Call{Group: directory.Root, Method: method, Argument: toJSON(argument)}, route.Options{}, done)
}

func (r root) addBirthplace(req birthplaceRequest) (outcome function.Outcome) {
	if r.foreseen(req.Birthplace) {
		return refuse(call.BadRequest, "the root knows no such era or disk")
	}
	// It can bear nothing unlisted. And it may have been dropped, so that one more lost disk would now cast doubt on its names.
	if slices.ContainsFunc(req.Voters, func(voter state.VoterID) bool { return voter.Incarnation < r.memberOf(voter).Incarnation }) {
		return outcome
	}
	for _, key := range []string{req.key(birthplaceKeys), mintingKeys + req.Function} {
		if _, known := r.Get(key); !known {
			outcome.Effects = append(outcome.Effects, function.Effect{Op: function.Put, Key: key})
		}
	}
	return outcome
}

func (r root) dropBirthplace(req birthplaceRequest) (outcome function.Outcome) {
	if _, recorded := r.Get(req.key(birthplaceKeys)); recorded && req.Lost {
		outcome.Effects = []function.Effect{{Op: function.Put, Key: req.key(lostPlaceKeys)}}
	}
	outcome.Effects = append(outcome.Effects, function.Effect{Op: function.Delete, Key: req.key(birthplaceKeys)})
	return outcome
}

// birthplaces gives those before the request's era, and those on its disks.
func (r root) birthplaces(wanted birthplaceRequest) function.Outcome {
	named := func(voter state.VoterID) bool {
		return slices.ContainsFunc(wanted.Voters, func(disk state.VoterID) bool { return voter.Node == disk.Node && voter.Incarnation <= disk.Incarnation })
	}
	found, whole := []Birthplace{}, true
	visit := func(key, _ []byte) bool {
		var b Birthplace
		if whole = wire.Decode(key[len(birthplaceKeys):], &b) == nil; b.Era < wanted.Era || slices.ContainsFunc(b.Voters, named) {
			found = append(found, b)
		}
		return whole
	}
	if _, mints := r.Get(mintingKeys + wanted.Function); mints || wanted.Function == "" {
		r.Scan(birthplaceKeys, "", visit)
	}
	if wanted.Lost && whole {
		r.Scan(lostPlaceKeys, "", visit)
	}
	if !whole {
		return damagedRoot()
	}
	return function.Outcome{Result: toJSON(found)}
}
