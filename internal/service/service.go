// Package service is what a node offers to the adapters in front of it.
package service

import (
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/member"
	"tagalong/internal/version"
)

// Node may be used only within a turn. Each done is called exactly once, within this turn or a later one, and must not block.
type Node interface {
	Failures
	Bulk
	Changes
	Restores
	Times

	// Call runs a method. It checks names, sizes and access.
	Call(req call.Request, done func(call.Reply))
	// Approach says that a caller who uses this group is now attached here, so that its first call finds it near.
	// It creates nothing. Its effect on copies and sites lasts for ApproachLasts.
	Approach(group call.Group, session string, caller call.Caller)
	// Attend says that these players are here, and watch the read by which a group's function keeps attendance.
	// It is said again every function.RollPeriod for as long as that holds. The node keeps the list.
	Attend(group call.Group, players []string)

	// Mint gives names that begin with the prefix, for groups of the function's own level that will be born near this node
	// with no word from the directory. Each exists from now on, and takes no room until it is used.
	Mint(function, prefix string, count int, caller call.Caller, done func(names []string, err *call.Error))
	Create(group call.Group, level call.Level, done func(*call.Error))
	Inspect(group call.Group, done func(GroupInfo, *call.Error))
	Move(group call.Group, to string, done func(*call.Error))
	// Delete ends a group for good: later calls to its name are NotFound.
	Delete(group call.Group, done func(*call.Error))
	// List gives a page of a function's groups in no useful order. The first cursor and the one after the last page are empty.
	List(function, cursor string, which Listing, done func(names []string, next string, err *call.Error))
	// Remains gives an archive of a deleted group's message counts. It is a Conflict for a group that lives.
	Remains(group call.Group, done func(archive []byte, err *call.Error))
	// Export gives the first part of an archive of a group's state at one linearizable point.
	Export(group call.Group, done func(archive []byte, err *call.Error))
	// ContinueExport gives the part of an archive that follows another, or nil after the last.
	ContinueExport(group call.Group, previous []byte, done func(part []byte, err *call.Error))
	// Import takes an archive's parts in order, creating the group at the archive's level if need be. The last replaces the group's state.
	Import(group call.Group, part []byte, done func(*call.Error))
	// HoldMessages keeps a group's messages from leaving or arriving for a time, in place of any earlier hold. Its calls go on.
	HoldMessages(group call.Group, d time.Duration, done func(*call.Error))

	// PutBlob and GetBlob keep bytes, MaxBlobBytes at most, in a strict group of their own on regionals.
	PutBlob(name string, data []byte, done func(*call.Error))
	GetBlob(name string, done func(data []byte, err *call.Error))
	// Deploy makes code the next version of a function, unless it is the current one, and answers when the nodes in reach have loaded it.
	Deploy(name string, code function.Code, manifest function.Manifest, done func(function.Deployment, *call.Error))
	// DeployVersion is Deploy, but a Conflict unless the next version is the one given, or that is zero.
	DeployVersion(next function.Deployment, done func(function.Deployment, *call.Error))
	// Release is DeployVersion for one function or more. All go live in one write, or none does.
	Release(next []function.Deployment, done func([]function.Deployment, *call.Error))
	// PrepareBound answers once no node goes by more than a bound for a function, or says with RetryAfter how long that will take.
	PrepareBound(function string, bound time.Duration, done func(*call.Error))
	// SetStanding drains, removes or reinstates a node, unless it has changed from what Members now says of it.
	// A removal is a Conflict if some groups would then never have a quorum again.
	SetStanding(node string, standing member.Standing, done func(*call.Error))
	// RemoveDead removes a node that no other hears, and may give those groups up.
	RemoveDead(node string, loseGroups bool, done func(*call.Error))
	// CountShortfall has the regionals, and the nodes that are to be lost, look at every group that they know of. It changes nothing.
	CountShortfall(supposed Absence, done func(Shortfall, *call.Error))
	// Recover brings lost groups back, each as its next generation.
	Recover(wanted Recovery, done func(Recoveries, *call.Error))
	// SetSetting stores a small value that every node learns; an empty value deletes it.
	SetSetting(name string, value []byte, done func(*call.Error))
	// SwapSetting is SetSetting for a setting that still has the old value. After a Conflict, Setting gives a later one.
	SwapSetting(name string, old, value []byte, done func(*call.Error))
	// RaiseVersion finishes an upgrade. It is a Conflict if a member's release lacks that version, unless the member is to be barred.
	RaiseVersion(to version.Cluster, barred []string, done func(*call.Error))
	// Query asks a peer's env.Host, or this node's own.
	Query(node string, question []byte, done func(answer []byte, err *call.Error))

	// The rest is this node's own knowledge. Results are never changed later, and must not be changed.

	// CatalogVersion rises whenever Members, Functions or Setting would change.
	CatalogVersion() uint64
	Members() []member.Member
	// Functions lists every version of every function, by name and version. A replaced one gives its methods through Whole.
	Functions() []function.Deployment
	Setting(name string) []byte
	Status() Status
}

// Limits of the operations above.
const (
	ApproachLasts = 2 * time.Minute
	MaxBlobBytes  = 1 << 20
)

// Listing says which of a function's groups a list gives.
type Listing int

// The listings.
const (
	LivingGroups  Listing = iota
	DeletedGroups         // that had sent or taken messages
	RevivedGroups         // that live
)

// GroupInfo says where a group is, and why.
type GroupInfo struct {
	Consistency call.Level `json:"consistency"`
	Owner       string     `json:"owner"`
	Replicas    []string   `json:"replicas"`
	Backstop    string     `json:"backstop,omitempty"`
	Copies      []string   `json:"copies"`
	Moves       uint64     `json:"moves"`
	Bytes       int64      `json:"bytes"`
	Epoch       uint64     `json:"epoch"`
	Version     uint64     `json:"version"`
	Records     int64      `json:"request_records"`
	RecentMoves []Move     `json:"recent_moves"`
	Waiting     *Backlog   `json:"waiting,omitempty"`
}

// Move is one change of owner.
type Move struct {
	Group  call.Group `json:"group"`
	At     time.Time  `json:"at"`
	From   string     `json:"from"`
	To     string     `json:"to"`
	Reason string     `json:"reason"`
}

// Status is one node's state of health.
type Status struct {
	Name          string          `json:"name"`
	Ready         bool            `json:"ready"` // joined, vouched for by the peers that answer, and with its functions loaded
	Version       version.Cluster `json:"cluster_version"`
	Barred        string          `json:"barred,omitempty"` // why its release can take no part
	Isolated      bool            `json:"isolated"`
	Down          []string        `json:"down"`              // peers that it can't reach
	Awaiting      []string        `json:"awaiting"`          // peers whose word on its disk it still needs, or that have restarted and not asked for its own
	Catalog       uint64          `json:"catalog,omitempty"` // its CatalogVersion
	Voters        int64           `json:"seats"`
	Owned         int64           `json:"owned"`
	Resident      int64           `json:"resident"`
	Copies        int64           `json:"copies"`
	UnderStrength int64           `json:"under_strength"`     // groups that it must still repair
	Failed        int64           `json:"failed"`             // messages and timers, in the groups that it owns
	Draining      bool            `json:"draining,omitempty"` // it knows that it is to take no more
	Sheets        int64           `json:"sheets"`             // groups with writes that it has taken in a cut, and that are yet to be saved
	Streams       int64           `json:"streams"`            // of which it holds writes that an earlier release has left
	InFlight      int64           `json:"in_flight"`
	SyncMicros    int64           `json:"sync_us"`             // about the median of its last few dozen syncs
	DiskHung      bool            `json:"disk_hung,omitempty"` // a sync has taken over a second so far, which SyncMicros then gives
	Narrow        []string        `json:"narrow,omitempty"`    // peers whose paths drop full-size packets
	RecentMoves   []Move          `json:"recent_moves"`        // the last few to this node; of takeovers, a sample
	Counters      Counters        `json:"counters"`

	// ClockAheadMs is how far its wall clock is beyond the cluster's time, or zero within a second.
	ClockAheadMs int64 `json:"clock_ahead_ms,omitempty"`
	// LagMs is how far the cluster's time has yet to catch up with the regionals' clocks, after a stop of every machine.
	LagMs int64 `json:"time_lag_ms,omitempty"`
	// TimeDoubt says why it refuses the work that needs the time, if it does.
	TimeDoubt string `json:"time_doubt,omitempty"`
	// Unexcused are the peers beside which it can't vote until they have vouched for its restart, or been removed.
	Unexcused []string `json:"unexcused,omitempty"`
	// StoppedBy are those of them that its replicas still name.
	StoppedBy []string `json:"stopped_by,omitempty"`
	// WentBackWith are the peers whose disks were put back together with its own, so that their groups are stopped.
	WentBackWith []string `json:"went_back_with,omitempty"`
	// Release is the versions at which the running program can work. Those that lack version 7 don't say.
	Release version.Range `json:"release,omitzero"`
	// Unconfirmed names a few groups whose state is from the first release, and which no other replica could confirm.
	Unconfirmed []string `json:"unconfirmed,omitempty"`
	// Held says why the node, whose store is empty, may not take the place of its last disk.
	Held string `json:"held,omitempty"`
	// Unchecked is true until it has read all the replicas that it started with.
	Unchecked bool `json:"unchecked,omitempty"`
	// Surveying is true until its peers have confirmed all its replicas, after a start, and while it sends a peer the groups whose births that has missed.
	Surveying bool `json:"surveying,omitempty"`
	// Mending is true while it has damaged replicas, which are being copied again.
	Mending bool `json:"mending,omitempty"`
	// DrainAwaits says why a draining node can't be removed yet, though it may hold no voter.
	DrainAwaits string `json:"drain_awaits,omitempty"`
	// Stranded counts the groups, in its shards of the directory or with voters on it, most of whose disks are retired.
	Stranded     int      `json:"stranded,omitempty"`
	SomeStranded []string `json:"some_stranded,omitempty"`
	// Remnants counts its Voters in such groups, which nobody can take over.
	Remnants int64 `json:"remnants,omitempty"`

	// Waiting are the messages in the groups that it owns.
	Waiting *Backlog `json:"waiting,omitempty"`

	Unfed int64 `json:"unfed,omitempty"` // groups whose changes their feed has failed to take
	// FeedHolds are those of the feeds' shards that it owns.
	FeedHolds []FeedHold `json:"feed_holds,omitempty"`

	Unloadable []LoadFailure `json:"unloadable,omitempty"`

	Undialable   []string `json:"undialable,omitempty"`       // peers that have dialled it, and that it can't dial
	Diverted     uint8    `json:"diverted_percent,omitempty"` // of its clients, which it has sent away for being slow
	LosesPackets bool     `json:"loses_packets,omitempty"`    // so many that it sends its frames twice
	// IndexesFull says that a ranked query has lately scanned, since its index had no room.
	IndexesFull bool `json:"indexes_full,omitempty"`
	// Nearest is the way to the few peers that are nearest by their positions, of those that it has timed.
	Nearest Distance `json:"nearest,omitzero"`
	// NearlyFull names a few of the groups that it owns and has written, which are over 90% of their limit.
	NearlyFull []string `json:"nearly_full,omitempty"`

	Snapshots Snapshots `json:"snapshots,omitempty"`

	Messages map[string]uint64 `json:"-"` // received, by kind

	MovesByReason            map[string]uint64 `json:"-"`
	ReconfigurationsByReason map[string]uint64 `json:"-"` // changes of voters, with or without a move

	TakeoversByCause     map[string]uint64 `json:"-"`
	VerdictsByCause      map[string]uint64 `json:"-"`
	FalseVerdictsByCause map[string]uint64 `json:"-"`
}

// Distance is by positions, and by the clock.
type Distance struct {
	Km          float64 `json:"km"`
	RoundTripMs float64 `json:"round_trip_ms"`
}

// LoadFailure says why a node can't load the current version of a function.
type LoadFailure struct {
	Function string `json:"function"`
	Cause    string `json:"cause"`
}

// Counters count from the start of the process.
type Counters struct {
	Calls         uint64 `json:"calls"` // that entered here
	Runs          uint64 `json:"runs"`  // of functions
	Births        uint64 `json:"births"`
	Moves         uint64 `json:"moves"`     // handoffs from here
	Reversals     uint64 `json:"reversals"` // of those, back to the previous owner within a minute
	Takeovers     uint64 `json:"takeovers"`
	Repairs       uint64 `json:"repairs"`
	LocalWrites   uint64 `json:"local_writes,omitempty"`
	SheetsDropped uint64 `json:"sheets_dropped,omitempty"` // whose writes could not be saved
	FeedGaps      uint64 `json:"feed_gaps,omitempty"`
	FeedRefusals  uint64 `json:"feed_refusals,omitempty"`
	Evictions     uint64 `json:"evictions"`
	BytesCopied   uint64 `json:"bytes_copied"`
	Syncs         uint64 `json:"syncs"`
	LaneTurns     uint64 `json:"lane_turns,omitempty"` // on threads of their own
	Frames        uint64 `json:"frames"`               // received
	Verdicts      uint64 `json:"verdicts"`             // peers found to be down
	// The longest that a call waited here for a handoff and for a takeover.
	MoveStall     time.Duration `json:"move_stall_ns"`
	FailoverStall time.Duration `json:"failover_stall_ns"`
}

// NeverAnswers ends the detail of an Inspect that fails for a group which can never have a quorum again.
const NeverAnswers = "most disks of the group are retired, so it will never answer"

// Holdings counts what the node must hand over before it can leave.
func (s *Status) Holdings() int64 { return s.Voters + s.Streams + s.Sheets }
