package service

import (
	"time"

	"tagalong/internal/call"
)

// Failures is what a node offers for the messages and timers that have failed. A group keeps those that it sent or set.
type Failures interface {
	Review(group call.Group, review Review, done func(Reviewed, *call.Error))
	// FailingGroups lists, in order from a FUNCTION/GROUP on, the groups that this node owns and that keep some.
	FailingGroups(from string, limit int) []FailingGroup
	// FailingReplicas is FailingGroups for every replica of every node, and so for owners that are out. It names the nodes that didn't search.
	FailingReplicas(from string, limit int, done func(groups []FailingGroup, silent []string))
}

// KeepCountsUntil names the setting that has groups forget no message count before a time: Unix milliseconds, in decimal.
// The date may step, so each node also keeps them for CountsKeptFor, by its monotonic clock, after it learns of a value.
const (
	KeepCountsUntil = "keep-counts-until"
	CountsKeptFor   = 5 * time.Minute
)

// Action is what a Review does.
type Action uint8

// The actions.
const (
	ListFailed    Action = iota // a page, from Cursor on
	RetryFailed                 // those with the IDs, or all but the kept writes; with a message go the other failed ones to its receiver, in order
	DiscardFailed               // those with the IDs
	RetryOutdated               // those that failed under an earlier version
)

// Review asks a group about its failed messages and timers.
type Review struct {
	Action Action   `json:"action"`
	Cursor string   `json:"cursor,omitempty"`
	IDs    []string `json:"ids,omitempty"`
}

// Reviewed is the answer to a Review.
type Reviewed struct {
	Count  int      `json:"count"`            // that the group keeps, or has retried or discarded
	Failed []Failed `json:"failed,omitempty"` // a page of a list
	Next   string   `json:"next,omitempty"`   // its cursor, unless this page is the last
	IDs    []string `json:"ids,omitempty"`    // that were discarded
}

// Failed is a message or a timer that has failed, or a causal write that is kept.
type Failed struct {
	ID             string     `json:"id"`
	Kind           string     `json:"kind"` // "message", "request", "timer", a kept "write", or "writes" of a causal site that the migration fails on
	To             call.Group `json:"to"`
	Timer          string     `json:"timer,omitempty"`
	Site           string     `json:"site,omitempty"`    // that took a kept write
	Player         string     `json:"player,omitempty"`  // who made it, if one did
	Changes        string     `json:"changes,omitempty"` // a line for each, of a kept write whose call no release had stored
	Method         string     `json:"method"`
	Argument       string     `json:"argument"`
	ArgumentBase64 []byte     `json:"argument_base64,omitempty"` // in place of one that isn't UTF-8
	Cause          string     `json:"cause"`                     // of the last failure
	Version        uint64     `json:"version"`                   // of the function, at that time
	Attempts       uint64     `json:"attempts"`
	Since          time.Time  `json:"since"`
}

// FailingGroup is a group that keeps failed messages or timers.
type FailingGroup struct {
	call.Group
	Failed int64 `json:"failed"`
}
