package service

import "tagalong/internal/call"

// MaxRecoveredAtOnce bounds the groups of one Recovery.
const MaxRecoveredAtOnce = 500

// Recovery asks for groups that have lost their majority to go on from their best replicas.
type Recovery struct {
	Groups []call.Group `json:"groups,omitempty"`
	// All stands for a page of the groups most of whose disks are retired. Cursor is empty for the first.
	All    bool   `json:"all,omitempty"`
	Cursor string `json:"cursor,omitempty"`
	// Force also recovers a group from a damaged replica, or as empty if it has none, or while a regional may be running out of reach.
	Force  bool `json:"force,omitempty"`
	DryRun bool `json:"dry_run,omitempty"`
}

// Recoveries is the answer to a Recovery.
type Recoveries struct {
	Groups []Recovered `json:"groups"`
	Next   string      `json:"next,omitempty"` // the cursor of the next page, if there may be one
}

// Recovered says what has become of one group, or would.
type Recovered struct {
	call.Group
	Outcome RecoveryOutcome `json:"outcome"`
	Detail  string          `json:"detail"`         // what may be missing, or why nothing was done
	From    string          `json:"from,omitempty"` // the node whose replica it goes on from
	Version uint64          `json:"version"`        // of that replica. Any later write is missing
	Damaged bool            `json:"damaged,omitempty"`
	// WaitMillis, unless zero, is how long the nodes that were given up may go on serving the group. Nothing is done until it is asked for again after that.
	WaitMillis int64 `json:"wait_ms,omitempty"`
}

// RecoveryOutcome is one of the constants below.
type RecoveryOutcome string

// The outcomes.
const (
	WasRecovered RecoveryOutcome = "recovered"
	NotLost      RecoveryOutcome = "not_lost"
	NotRecovered RecoveryOutcome = "refused"
	// Unfinished says that the group may yet be recovered by itself. To ask again is safe.
	Unfinished RecoveryOutcome = "unfinished"
)
