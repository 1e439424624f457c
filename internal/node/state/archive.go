package state

import (
	"bytes"
	"fmt"
	"strings"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node/mutant"
	"tagalong/internal/wire"
)

// Archive is a group's values, timers, mail, kept writes and request records, without what ties it to a cluster.
// A group may outgrow any message, so an archive travels in parts, each of which is an Archive of a span of the keys.
type Archive struct {
	Span
	Function string // empty in format 1
	// Source and Born say which group it is of. Both are zero before format 3.
	Source Group
	Born   uint64
	// Writer is the code that last wrote the group, and WriterVersion its number in the group's cluster. Both are zero if unknown.
	Writer         function.Code
	WriterVersion  uint64
	Level          call.Level
	Epoch, Version uint64
	Horizon        int64 // as in Requests
	Lineage        Lineage
	Home           *Home // may be nil
	// Exact has an import replace the group's mail and request records too, and not add to them.
	// That is right only if every group that it has dealt with is turned back with it.
	Exact bool
	// HandedOver says that the state may be another function's, whose level need not suit this one.
	HandedOver bool
	// Migrations are the steps that the state has had.
	Migrations Steps
	// Ahead says that it has had a step or a hook which its function lacked, so it took no calls. A restore brings it back so.
	Ahead bool
	// Postponed says that it has yet to get some hooks that may no longer be deployed. Owed lists their versions, in the group's cluster.
	// In the fourth release's archives it is empty, and they are all since the writer's.
	Postponed bool
	Owed      Hooks
	// Answered says that an operator has chosen Owed.
	Answered bool
	// migrate is an answer of the fifth release's command, which doesn't name the hooks.
	migrate bool
	undone  bool // as in Header, in that release's archives
	// Lasting says that the function has a life span, which has not begun for this group. It is false before version.Third.
	Lasting bool
	// Mortal says that it has begun. It too is false before version.Third.
	Mortal bool
	// Unheard names a node that may hold saved causal writes which the archive lacks.
	Unheard string
	// Conditional has an import refused if the group has had another since its version was Seen. It needs version.Third.
	Conditional bool
	Seen        uint64
	Keys        []Change
	// spent is known only where the archive is made.
	spent spentRecords
}

// Span places a part in its archive. From is empty in the first part, and Next in the last.
type Span struct {
	ID         uint64 // the same in all parts
	From, Next string
}

// Code implements wire.Value.
func (s *Span) Code(c *wire.Coder) {
	wire.Fixed64(c, &s.ID)
	wire.String(c, &s.From)
	wire.String(c, &s.Next)
	c.Require(func() bool { return s.Next == "" || s.Next > s.From })
}

func (s *Span) follows(previous Span) bool {
	return s.ID == previous.ID && s.From == previous.Next && s.From != ""
}

// Code implements wire.Value.
func (a *Archive) Code(c *wire.Coder) {
	a.Span.Code(c)
	wire.String(c, &a.Function)
	wire.String(c, &a.Writer.Module)
	wire.String(c, &a.Writer.Export)
	wire.Uint(c, &a.WriterVersion)
	wire.Uint(c, &a.Level)
	wire.Uint(c, &a.Epoch)
	wire.Uint(c, &a.Version)
	wire.Int(c, &a.Horizon)
	a.Lineage.Code(c)
	wire.Optional(c, &a.Home)
	var keep, owes bool // of the fifth release
	lacking, named, lists, migrated := a.Unheard != "", a.Source != "", len(a.Owed) > 0, len(a.Migrations) > 0
	if wire.Flags(c, &a.Exact, &a.HandedOver, &lacking, &named, &a.Postponed, &a.Conditional, &a.Lasting, &a.undone, &a.Mortal, &a.migrate, &keep, &owes, &lists, &a.Answered, &migrated, &a.Ahead); lacking {
		wire.String(c, &a.Unheard)
	}
	if named {
		wire.String(c, &a.Source)
		wire.Fixed64(c, &a.Born)
	}
	if owes {
		wire.Uint(c, new(uint64)) // the first of Owed
	}
	if lists {
		a.Owed.Code(c)
	}
	if a.Conditional {
		wire.Uint(c, &a.Seen)
	}
	if migrated {
		a.Migrations.Code(c)
	}
	wire.Slice(c, &a.Keys)
	c.Require(a.importable)
}

func (a *Archive) importable() bool {
	const highest = 1 << 62 // leaves room to count on
	for _, ch := range a.Keys {
		if ch.Deleted || kindOf(ch.Key).install == nil || sendsToSystem(ch) {
			return false
		}
	}
	return a.Level.String() != "" && a.Epoch < highest && a.Version < highest
}

// Lack says why the archive may lack writes that were saved before it was made, or is nil.
func (a *Archive) Lack() error {
	if a.Unheard == "" {
		return nil
	}
	return fmt.Errorf("the group's state may lack saved writes that %s holds, which could not be fetched", a.Unheard)
}

// NewArchive begins an archive with what a header says.
func NewArchive(header *Header) Archive {
	a := Archive{WriterVersion: header.FunctionVersion, Level: header.Level, Epoch: header.Epoch, Version: header.Version, Horizon: header.Requests.Horizon}
	if header.Unwritten && !mutant.On("an import makes a group old") {
		a.WriterVersion = 0
	}
	return a
}

// Part gives the archive with a part's worth of a state's keys, from the given one on.
func (a *Archive) Part(keys Keys, from string) *Archive {
	part, room, lastImport := *a, partRoom{}, LastImport(keys)
	part.From, part.Next, part.Keys = from, "", nil
	if b := barriersOf(keys); !mutant.On("an archive forgets the IDs of sheets") {
		part.Horizon = b.horizonWithoutStamps(a.Horizon)
	}
	scanArchived(keys, from, EndOfKeys, func(key, value []byte) bool {
		switch {
		case bytes.HasPrefix(key, []byte(dueKeys)), undoneRecord(lastImport, key, value), a.spent.include(key, value):
		case room.take(len(key) + len(value)):
			part.Keys = append(part.Keys, Change{Key: string(key), Value: unstamped(key, value)})
		default:
			part.Next = string(key)
		}
		return part.Next == ""
	})
	return &part
}

// Whole encodes the archive with all of a state's keys.
func (a *Archive) Whole(keys Keys) []byte {
	part := a.Part(keys, "")
	data := part.Bytes()
	for part.Next != "" {
		part = a.Part(keys, part.Next)
		data = append(data, part.Bytes()...)
	}
	return data
}

// scanArchived is Scan without the keys that belong to the group's place in its cluster.
func scanArchived(keys Keys, from, to string, visit func(key, value []byte) bool) {
	going := true
	keys.Scan(from, min(to, endOfExport), func(key, value []byte) bool {
		going = visit(key, value)
		return going
	})
	if going {
		keys.Scan(max(from, namedKeys), to, visit)
	}
}

// partRoom bounds the keys of a part, and of each write that installs one. The first always fits.
type partRoom struct{ used int }

const partBytes = 1 << 20

func (r *partRoom) take(bytes int) bool {
	const perKey = 48 // as in Size
	first := r.used == 0
	r.used += perKey + bytes
	return first || r.used <= partBytes
}

// Remains gives an archive of a deleted group's message counts, by which a backup finds the groups that it dealt with.
// It is nil for a group that lives, or that had no mail.
func Remains(header *Header, keys Keys) []byte {
	if !header.Deleted {
		return nil
	}
	a := Archive{Level: header.Level}
	for _, kind := range strings.Split(countKinds, "") {
		keys.Scan(kind, after(kind), func(key, value []byte) bool {
			a.Keys = append(a.Keys, Change{Key: string(key), Value: bytes.Clone(value)})
			return true
		})
	}
	if a.Keys == nil {
		return nil
	}
	return a.Bytes()
}

// MaxRemainsBytes bounds the counts that a group may leave. They reach the directory in one call, and stay there as one value.
const MaxRemainsBytes = 16 << 20

// RemainsFit reports whether a group's counts are within that.
func RemainsFit(keys Keys) bool {
	size := 0
	scanCounts(keys, "", func(key, value []byte) bool {
		size += len(key) + len(value)
		return size <= MaxRemainsBytes
	})
	return size <= MaxRemainsBytes || mutant.On("a group leaves counts of any size")
}

// LastRecordedVersion is the highest function version among the request records, or else the first.
// In format 1 it is the only sign of what wrote the group. A later one may have, since migrations, messages and timers leave no record.
func (a *Archive) LastRecordedVersion() uint64 {
	version := uint64(1)
	for _, ch := range a.Keys {
		if ch.Key >= namedKeys {
			version = max(version, recordedVersion(ch.Value))
		}
	}
	return version
}

// WriterAmong gives the version, of a function's own, that has the code which wrote the group, or zero.
// Numbers alone say nothing, since each cluster counts its own deploys.
func (a *Archive) WriterAmong(versions []function.Deployment) (version uint64) {
	if a.Function == "" { // format 1 has only a number, which will do as long as it doesn't skip the migration
		if recorded := a.LastRecordedVersion(); recorded < uint64(len(versions)) {
			return recorded
		}
	}
	for _, d := range versions {
		if d.Code == a.Writer {
			if version = d.Version; version == a.WriterVersion {
				break
			}
		}
	}
	return version
}
