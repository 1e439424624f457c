// Package directory is the platform's own function that records which groups exist, and on which voters.
//
// Its shards are ordinary strict groups. The root group is their directory, and its own.
package directory

import (
	"bytes"
	"strconv"
	"time"

	"github.com/cespare/xxhash/v2"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/member"
	"tagalong/internal/node/minted"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/state"
	"tagalong/internal/version"
	"tagalong/internal/wire"
)

// Shards is fixed for a cluster's life. Each is born when first needed.
const Shards = 1024

// Root is founded once, and found through the seeds.
const Root state.Group = "$root/"

// ShardFunction names the shards' function.
const ShardFunction = "$directory"

// Shard names a shard.
func Shard(n int) state.Group { return state.Group(ShardFunction + "/" + strconv.Itoa(n)) }

// MostVoters is how many a system group has where there are enough regionals. Every birth needs the root or a shard, so those bear two faults at once.
func MostVoters(g state.Group, cluster version.Cluster) int {
	if Parent(g) == Root && cluster >= version.Fourth && !mutant.On("the directory has three voters") {
		return 5
	}
	return 3
}

// Hash spreads groups over shards, and system groups over regionals.
func Hash(g state.Group) uint64 { return xxhash.Sum64String(string(g)) }

// Parent gives the group that records g.
func Parent(g state.Group) state.Group {
	if g == Root || g.Public().Function == ShardFunction {
		return Root
	}
	return Shard(int(ShardOf(g)))
}

// ShardOf numbers the shard that records g, unless g is the root or a shard.
func ShardOf(g state.Group) uint32 { return uint32(Hash(g) % Shards) }

// Entry is the directory's record of a group.
type Entry struct {
	Born   uint64
	Level  call.Level
	Config state.Config
}

// Code implements wire.Value.
func (e *Entry) Code(c *wire.Coder) {
	wire.Fixed64(c, &e.Born)
	wire.Uint(c, &e.Level)
	e.Config.Code(c)
}

// EntryOf gives the entry for a committed header.
func EntryOf(h *state.Header) Entry {
	if h.Deleted {
		return Entry{h.Born, h.Level, h.Config.Generation().LastConfig()}
	}
	return Entry{h.Born, h.Level, h.Config}
}

// MintedEntry gives the first entry for the group of a minted name.
func MintedEntry(group state.Group, b *minted.Birth) *Entry {
	return &Entry{Born: state.MintedBorn(group, b.Nonce), Level: b.Level, Config: state.Config{Number: 1, Voters: b.Voters}}
}

// Deleted reports whether the group has ended.
func (e *Entry) Deleted() bool { return len(e.Config.Voters) == 0 }

// Nodes lists the nodes of its voters.
func (e *Entry) Nodes() []member.ID { return state.Nodes(e.Config.Voters) }

// Newborn reports whether the group still has the voters that it was born with.
func (e *Entry) Newborn() bool { return e.Config.First() }

// FirstHeader is the state of a newborn group before any write.
func (e *Entry) FirstHeader() state.Header {
	first := state.Header{Born: e.Born, Level: e.Level, Config: e.Config, Published: e.Config.Number}
	if state.BornMinted(e.Born) && !mutant.On("minted group is taken for listed") {
		first.Published = 0
	}
	return first
}

// The methods. Get, Birth and Publish give the group's entry as it then stands, or nothing. List gives a Page.
const (
	Get     = "get"
	Birth   = "birth"   // stores the entry if there is none
	Publish = "publish" // stores it if it is the same group's, and its config is later
	List    = "list"    // Group is the function's name and a slash; From is where to start; groups at Entry's level are left out

	ListDeleted = "list deleted" // List, of the deleted groups that had mail
	ListRevived = "list revived" // List, of the living groups that a restore has revived
	Remains     = "remains"      // gives a deleted group's archive, and a Conflict for one that lives
)

// Request is the argument of every method.
type Request struct {
	Group, From state.Group
	Entry       Entry
	Remains     []byte // of a deleted group: see state.Remains
	AtDefault   bool   // a Birth is meant to be at its function's level
}

// Code implements wire.Value.
func (r *Request) Code(c *wire.Coder) {
	wire.String(c, &r.Group)
	wire.String(c, &r.From)
	r.Entry.Code(c)
	wire.Bytes(c, &r.Remains)
	wire.Flags(c, &r.AtDefault)
}

// Page is some of a shard's groups. Next is empty after the last.
type Page struct {
	Groups []state.Group
	Next   state.Group
}

// Code implements wire.Value.
func (p *Page) Code(c *wire.Coder) {
	wire.Each(c, &p.Groups, wire.String)
	wire.String(c, &p.Next)
}

const (
	entryKeys   = "g"
	remainsKeys = "r"
	pageSize    = 256 // of one shard; a list reads 64 at once
)

// Rules is what the directory asks of its node.
type Rules struct {
	// Admit reports whether a group may be born just now, and may correct its level.
	Admit func(birth *Request) bool
	Names Names // nil in the root
	// Cluster is the version whose records may be written.
	Cluster version.Cluster
}

// Run runs a method. All of them can be repeated.
func (r Rules) Run(inv *function.Invocation) function.Outcome {
	if inv.Method == Batch {
		return r.runBatch(inv)
	}
	if inv.Method == forgetMethod && r.Names != nil {
		return r.forget(inv.State, inv.Now)
	}
	var req Request
	if err := wire.Decode(inv.Argument, &req); err != nil {
		return function.Outcome{Err: call.Errorf(call.BadRequest, "directory request: %v", err)}
	}
	if inv.Method == Revive {
		return r.revive(inv.State, &req, inv.Now)
	}
	if inv.Method == Recover {
		return r.recover(inv.State, &req, inv.Now)
	}
	return r.run(inv.State, inv.Method, &req, inv.Now)
}

func (r Rules) run(keys function.State, method string, req *Request, now time.Time) function.Outcome {
	key := entryKeys + string(req.Group)
	switch method {
	case List:
		return list(keys, entryKeys, req, req.lists)
	case ListDeleted:
		return list(keys, remainsKeys, req, func([]byte) bool { return true })
	case ListRevived:
		return listRevived(keys, req)
	}
	var entry Entry
	stored, exists := keys.Get(key)
	if exists && wire.Decode(stored, &entry) != nil {
		return function.Outcome{Err: call.Errorf(call.FunctionError, "the directory's entry for %q is damaged", req.Group)}
	}
	if !exists {
		if outcome, answered := r.answerIfForgotten(keys, method, req); answered {
			return outcome
		}
	}
	if method == Remains && exists {
		return remains(keys, req.Group, &entry)
	}
	if method == Birth && !exists && !r.Admit(req) {
		return function.Outcome{}
	}
	if method == Publish && exists && entry.Born != req.Entry.Born { // another group has the name
		return function.Outcome{Result: append([]byte(nil), stored...)}
	}
	if method == Birth && (!exists || mutant.On("birth replaces an entry")) ||
		method == Publish && state.Rank(mutant.Zero("directory takes an older config", entry.Config.Number)) < state.Rank(req.Entry.Config.Number) {
		value := wire.Encode(&req.Entry)
		effects := []function.Effect{{Op: function.Put, Key: key, Value: value}}
		if len(req.Remains) > 0 {
			effects = append(effects, function.Effect{Op: function.Put, Key: remainsKeys + string(req.Group), Value: req.Remains})
		}
		if req.Entry.Deleted() {
			effects = append(effects, planToForget(keys, req.Group, now)...)
		}
		return function.Outcome{Result: value, Effects: effects}
	}
	return function.Outcome{Result: append([]byte(nil), stored...)}
}

func remains(keys function.State, group state.Group, entry *Entry) function.Outcome {
	if !entry.Deleted() {
		return function.Outcome{Err: call.Errorf(call.Conflict, "%q is not deleted, or its deletion is unfinished", group)}
	}
	if archive, ok := keys.Get(remainsKeys + string(group)); ok {
		return function.Outcome{Result: append([]byte(nil), archive...)}
	}
	return function.Outcome{Result: (&state.Archive{Level: entry.Level}).Bytes()}
}

// Entries visits the groups of a shard, or of the root, that have not been deleted.
func Entries(keys function.State, visit func(state.Group, *Entry)) {
	keys.Scan(entryKeys, "", func(key, value []byte) bool {
		var entry Entry
		if wire.Decode(value, &entry) == nil && !entry.Deleted() {
			visit(state.Group(key[len(entryKeys):]), &entry)
		}
		return true
	})
}

// A Record is a group's entry, with its state.Remains if it has left any.
type Record struct {
	Entry
	Remains []byte
}

// Records gives all that a shard, or the root, holds.
func Records(keys function.State) map[state.Group]Record {
	all := map[state.Group]Record{}
	keys.Scan(entryKeys, "", func(key, value []byte) bool {
		var r Record
		if wire.Decode(bytes.Clone(value), &r.Entry) == nil {
			all[state.Group(key[len(entryKeys):])] = r
		}
		return true
	})
	keys.Scan(remainsKeys, "", func(key, value []byte) bool {
		if r, listed := all[state.Group(key[len(remainsKeys):])]; listed {
			all[state.Group(key[len(remainsKeys):])] = Record{r.Entry, bytes.Clone(value)}
		}
		return true
	})
	return all
}

// EntriesOf is Entries for some of the groups.
func EntriesOf(keys function.State, groups []state.Group, visit func(state.Group, *Entry)) {
	for _, group := range groups {
		var entry Entry
		if value, ok := keys.Get(entryKeys + string(group)); ok && wire.Decode(value, &entry) == nil && !entry.Deleted() {
			visit(group, &entry)
		}
	}
}

// lists is true of a damaged entry, so that a backup fails on its group and does not leave it out.
func (r *Request) lists(stored []byte) bool {
	var entry Entry
	return wire.Decode(stored, &entry) != nil || !entry.Deleted() && entry.Level != r.Entry.Level
}

func list(keys function.State, kind string, req *Request, wanted func(value []byte) bool) function.Outcome {
	return function.Outcome{Result: wire.Encode(pageOf(keys, kind, req, wanted))}
}

func pageOf(keys function.State, kind string, req *Request, wanted func(value []byte) bool) *Page {
	page, visited := new(Page), 0
	keys.Scan(kind+string(req.Group), kind+string(req.From), func(key, value []byte) bool {
		group := state.Group(key[len(kind):])
		if visited++; visited > pageSize {
			page.Next = group
			return false
		}
		if wanted(value) {
			page.Groups = append(page.Groups, group)
		}
		return true
	})
	return page
}
