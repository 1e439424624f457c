package service

import (
	"time"

	"tagalong/internal/call"
)

// Restores is what a node offers a restore, which goes in steps. Each has a barrier, higher than the last.
// A group that a step has reached takes no change that began before that step did.
type Restores interface {
	// RaiseBarrier begins a step. It is safe to repeat.
	// It is a Conflict if another restore has begun since this one did, or if this one has yet to begin and the latest barrier is not After.
	RaiseBarrier(step RestoreStep, done func(barrier uint64, err *call.Error))
	// ClosedFunctions are those that take nothing from callers, as far as this node knows.
	ClosedFunctions() []string
	// Barrier is the latest that this node knows, or zero.
	Barrier() uint64
	// ImportIfSameMail is Import for one group among peers that go on. It is a Conflict if that would undo one side of a message.
	ImportIfSameMail(group call.Group, part []byte, done func(*call.Error))
	// Under gives the operations of a step, which imports a group only once. Under zero they belong to no restore.
	Under(barrier uint64) Importer
}

// RestoreStep asks for a step of a restore.
type RestoreStep struct {
	Restore string // a name of its own choosing
	Step    int    // from 1
	After   uint64
	Close   []string // functions, beside those that are closed already
	Reopen  bool     // all of them
	// Unaware says that it begins a restore which knows nothing of closing, as the fifth release's.
	Unaware bool
}

// Importer is the operations by which a restore changes groups and settings. The first four are as Node's.
type Importer interface {
	SwapSetting(name string, old, value []byte, done func(*call.Error))
	Import(group call.Group, part []byte, done func(*call.Error))
	HoldMessages(group call.Group, d time.Duration, done func(*call.Error))
	Delete(group call.Group, done func(*call.Error))
	// Revive brings a deleted group back, empty and at a level, with its messages held. A group that lives is only held.
	Revive(group call.Group, level call.Level, done func(*call.Error))
	// BulkImport takes an archive of one part, as Bulk would. Unless hold is zero, the group's messages are first held for so long.
	BulkImport(group call.Group, archive []byte, hold time.Duration, done func(*call.Error))
	// Hold is HoldMessages, and tells a restore if the group has saved a write since its function was closed.
	Hold(group call.Group, d time.Duration, done func(late bool, err *call.Error))
	// BulkHold is Hold, as Bulk would.
	BulkHold(group call.Group, d time.Duration, done func(late bool, err *call.Error))
}
