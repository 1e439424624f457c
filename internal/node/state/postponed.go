package state

import (
	"slices"

	"tagalong/internal/function"
	"tagalong/internal/wire"
)

// Postponement is a causal group's migration that waits for streams which didn't close in time. The old code serves meanwhile.
type Postponement struct {
	Version uint64 // whose migration is the first to wait. With zero, all since the last writer do
	Seq     uint64 // it waits for the streams that had opened by then
	// Spared are later versions whose migrations the group is not to get. There are none before version.Third.
	Spared Hooks
}

// Code implements wire.Value.
func (p *Postponement) Code(c *wire.Coder) {
	wire.Uint(c, &p.Version)
	if wire.Uint(c, &p.Seq); wire.More(c, len(p.Spared) > 0) {
		p.Spared.Code(c)
	}
}

// Hook is a version of a function that has a migration.
type Hook uint64

// Code implements wire.Value.
func (h *Hook) Code(c *wire.Coder) { wire.Uint(c, h) }

// Hooks is a set of those.
type Hooks []Hook

// Code implements wire.Value.
func (h *Hooks) Code(c *wire.Coder) { wire.Slice(c, (*[]Hook)(h)) }

// Has reports whether a version is among them.
func (h Hooks) Has(version uint64) bool { return slices.Contains(h, Hook(version)) }

// Form is the latest version of the function that is known to take a state's keys as they are.
func (h *Header) Form() uint64 { return max(h.FunctionVersion, uint64(h.SkippedTo)) }

// PostponementOf gives a state's, or the zero one.
func PostponementOf(header *Header, keys Keys) (p Postponement) {
	if header.Postponed {
		load(keys, postponedKey, &p)
	}
	return p
}

// Postpone notes that the old code goes on serving, in place of a version with a migration. What was spared stays so.
func (d *Draft) Postpone(p Postponement) {
	p.Spared = append(PostponementOf(&d.Header, d).Spared, p.Spared...)
	d.setPostponement(p)
}

// OweOnly postpones some of the migrations that a state lacks, and spares it the rest, but for the latest version's. It does nothing if none is picked.
func (d *Draft) OweOnly(lacked []*function.Deployment, latest uint64, picks func(*function.Deployment) bool) (picked bool) {
	first := slices.IndexFunc(lacked, picks)
	if first < 0 {
		return false
	}
	p := Postponement{Version: lacked[first].Version}
	if was := PostponementOf(&d.Header, d); was.Version == p.Version {
		p.Seq = was.Seq
	}
	for _, m := range lacked[first:] {
		if !picks(m) && m.Version != latest {
			p.Spared = append(p.Spared, Hook(m.Version))
		}
	}
	d.setPostponement(p)
	return true
}

func (d *Draft) setPostponement(p Postponement) {
	d.Header.Postponed = true
	d.set(postponedKey, wire.Encode(&p))
}

func (d *Draft) endPostponement() {
	if d.Header.Postponed {
		d.Header.Postponed = false
		d.delete(postponedKey)
	}
}

// OwnMigration stands for the group's own migration among the streams that one may fail on.
const OwnMigration = 0

// MigrationPending reports whether a state says that a migration is postponed, or has failed.
func MigrationPending(header *Header, keys Keys) bool {
	return header.Postponed || MigrationFailedUnder(header, keys) != 0
}

// MigrationFailedUnder gives the function's version when a state's migration last failed, or zero.
func MigrationFailedUnder(header *Header, keys Keys) uint64 {
	if !header.Failing {
		return 0
	}
	var stall Stall
	load(keys, stallKey(OwnMigration), &stall)
	return stall.Version
}

// FailMigration lists a causal group's migration among its failures, since no call may be there to be told. One that was postponed stays so, and so is still owed.
func (d *Draft) FailMigration(cause string, to, version uint64, now int64) *Failure {
	if d.Header.Postponed {
		d.Postpone(Postponement{Version: to})
	}
	return d.Stall(&Stream{ID: OwnMigration}, cause, version, now)
}

// EndMigration follows one that has run, or is no longer needed.
func (d *Draft) EndMigration() {
	d.endPostponement()
	d.endStall(StreamPosition{Stream: OwnMigration, At: Whole})
}
