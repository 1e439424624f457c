package schema

import (
	"encoding/json"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/member"
	"tagalong/internal/service"
)

// Entry is a node that a client may attach to.
type Entry struct {
	Name   string      `json:"name"`
	URL    string      `json:"url"`
	Kind   member.Kind `json:"kind"`
	Metro  string      `json:"metro"`
	Domain string      `json:"domain"`
	Lat    float64     `json:"lat"`
	Lon    float64     `json:"lon"`
}

// Entries lists the entries for a place, best first.
type Entries struct {
	Time    int64   `json:"time"` // Unix milliseconds
	Entries []Entry `json:"entries"`
}

// GroupLevel creates a group.
type GroupLevel struct {
	Consistency call.Level `json:"consistency"`
}

// Destination moves a group.
type Destination struct {
	To string `json:"to"`
}

// Hold keeps a group's messages from leaving or arriving. Zero lets them go.
type Hold struct {
	ForMs int64 `json:"for_ms"`
}

// Held is the answer to a Hold.
type Held struct {
	Hold
	WrittenLate bool `json:"written_late,omitempty"` // as the constant of that name
}

// GroupPage is part of a function's groups. Next is empty on the last page.
type GroupPage struct {
	Groups []string `json:"groups"`
	Next   string   `json:"next"`
}

// Functions lists every version of every function.
type Functions struct {
	Functions []function.Deployment `json:"functions"`
}

// Rollback names the version to bring back. Zero is the code before the current, but none that a rollback has left.
type Rollback struct {
	Version uint64 `json:"version"`
}

// Share says how many of the groups run a staged release, from 0, which withdraws it, to 1, which finishes it.
type Share struct {
	Share *float64 `json:"share"`
}

// NextBound is the staleness bound that a deploy is about to bring.
type NextBound struct {
	Bound time.Duration `json:"bound_ns"`
}

// Members lists the cluster's nodes.
type Members struct {
	Members []member.Member `json:"members"`
}

// Standing drains, removes or reinstates a node.
type Standing struct {
	Standing member.Standing `json:"standing"`
	// IfIncarnation and IfRevision, as in the list of members, keep a delayed request from undoing what has happened since.
	IfIncarnation *uint32 `json:"if_incarnation,omitempty"`
	IfRevision    *uint32 `json:"if_revision,omitempty"`
	// Drained says, with a removal, that the node's status has shown its drain to be over.
	Drained bool `json:"drained,omitempty"`
	// Dead has a removal refused if any node hears this one, or, without LoseGroups, if groups would never have a quorum again.
	Dead       bool `json:"dead,omitempty"`
	LoseGroups bool `json:"lose_groups,omitempty"`
}

// ClusterStatus is what the nodes say of themselves.
type ClusterStatus struct {
	Closure *Closure     `json:"closure,omitempty"`
	Time    time.Time    `json:"time"`
	Nodes   []NodeStatus `json:"nodes"`
	// Restore is as the node that was asked knows it.
	Restore RestoreProgress `json:"restore,omitzero"`
}

// NodeStatus has either an Error, which says why the node didn't answer, or a Status.
type NodeStatus struct {
	member.Member
	Error   string `json:"error,omitempty"`
	Revoked bool   `json:"revoked,omitempty"`
	NodeReport
}

// NodeReport is one node's account of itself.
type NodeReport struct {
	Status   *service.Status   `json:"status,omitempty"`
	Process  Process           `json:"process,omitzero"`
	Usage    function.Usage    `json:"usage,omitzero"`
	Sent     map[string]uint64 `json:"sent,omitempty"` // bytes, by peer
	Received map[string]uint64 `json:"received,omitempty"`
	Outdated []string          `json:"outdated,omitempty"` // connected peers whose release lacks the cluster's version
}

// Process is what a node costs its machine.
type Process struct {
	Version      string  `json:"version"`
	CPUSeconds   float64 `json:"cpu_seconds"`
	RSSBytes     int64   `json:"rss_bytes"`
	PeakRSSBytes int64   `json:"peak_rss_bytes"`
	Sockets      int     `json:"sockets"`

	LoginKeys KeysFailure `json:"login_keys_failure,omitzero"`
	service.Equipment
}

// KeysFailure says since when every fetch of the login keys has failed, and why the last did.
type KeysFailure struct {
	Since time.Time `json:"since"`
	Cause string    `json:"cause"`
}

// Overview is the cluster at a glance.
type Overview struct {
	Time     time.Time           `json:"time"`
	Node     string              `json:"node"` // that gathered it
	Closure  *Closure            `json:"closure,omitempty"`
	Crashing []function.Crashing `json:"crashing,omitempty"`
	BudgetMs float64             `json:"budget_ms"` // a call is on time if its entry answered it within this
	Nodes    []NodeGlance        `json:"nodes"`
	Seconds  []Second            `json:"seconds"`
	Moves    []service.Move      `json:"moves"` // newest first
}

// NodeGlance is one node of an Overview.
type NodeGlance struct {
	Entry
	Standing           member.Standing `json:"standing"`
	State              string          `json:"state"` // up, starting, cut_off or silent
	Owned              int64           `json:"owned"`
	Voters             int64           `json:"seats"`
	CallsPerSecond     float64         `json:"calls_per_s"`
	MovesPerSecond     float64         `json:"moves_per_s"` // handoffs from it
	TakeoversPerSecond float64         `json:"takeovers_per_s"`
	Cores              int             `json:"cores"`
	MemoryMiB          int             `json:"memory_mib"`
	CPU                float64         `json:"cpu"` // cores in use
	RSSBytes           int64           `json:"rss_bytes"`
}

// Second counts the calls that ended in one Unix second.
type Second struct {
	At     int64  `json:"at"`
	Calls  uint64 `json:"calls"`
	OnTime uint64 `json:"on_time"`
	Bulk   uint64 `json:"bulk,omitempty"` // besides those, since they have no deadline
}

// LogLine is one line that a function logged.
type LogLine struct {
	Time time.Time `json:"time"`
	Node string    `json:"node"`
	call.Group
	Method string `json:"method"`
	Text   string `json:"text"`
	// The platform's own lines lack these. RequestID is also empty if the client gave none.
	Caller    string `json:"caller,omitempty"`
	RequestID string `json:"request_id,omitempty"`
	Version   uint64 `json:"version,omitempty"`
	Staged    bool   `json:"staged,omitempty"`
	// Silent makes this no function's line, but a note of the nodes that gave no answer. Their lines are missing.
	Silent []string `json:"silent,omitempty"`
}

// TokenOrder asks for a player's token for development.
type TokenOrder struct {
	Player     string `json:"player"`
	TTLSeconds int64  `json:"ttl_s,omitempty"`
}

// Token is a new credential.
type Token struct {
	Token   string    `json:"token"`
	Expires time.Time `json:"expires,omitzero"`
}

// Players says how players log in and how much each may do at one entry. A zero limit means its default.
type Players struct {
	JWKSURL  string          `json:"jwks_url,omitempty"`
	JWKS     json.RawMessage `json:"jwks,omitempty"`
	Issuer   string          `json:"issuer,omitempty"`
	Audience string          `json:"audience,omitempty"`
	Origins  []string        `json:"origins,omitempty"` // of the pages that may call; none means any

	CallsPerSecond float64 `json:"calls_per_s,omitempty"`
	CallBurst      int     `json:"call_burst,omitempty"`
	GroupsPerHour  float64 `json:"groups_per_hour,omitempty"`
	GroupBurst     int     `json:"group_burst,omitempty"`
}
