package service

import (
	"time"

	"tagalong/internal/call"
)

// Changes is what a node offers for following a function's writes, and for repairing a group.
type Changes interface {
	// ReadFeed fetches a page of a function's feed. Decoding it may take long, and needs no turn.
	ReadFeed(function string, q FeedQuery, done func(PageDecoder, *call.Error))
	// AcknowledgeFeed lets a feed drop the changes up to a cursor, as far as one of its named readers goes.
	AcknowledgeFeed(function, reader, cursor string, done func(*call.Error))
	ShowFeed(function string, done func(FeedStatus, *call.Error))
	// MayChangeFeed says why a function's FeedSettings can't be changed, or can't name a reader unless that is empty. Otherwise it gives the function's version.
	MayChangeFeed(function, reader string, done func(version uint64, _ *call.Error))
	// Patch makes one write of an encoded patch, and is a Conflict unless the group is at the patch's version.
	Patch(group call.Group, patch []byte, done func(Patched, *call.Error))
}

// A PageDecoder gives a FeedGap unless the reader has missed nothing, or accepts that.
type PageDecoder func() (ChangePage, *call.Error)

// FeedShards is how many parts a function's feed has. All of a group's changes are in one.
const FeedShards = 16

// FeedQuery says what to read of a feed.
type FeedQuery struct {
	Cursor string // of the page before; empty for the feed's beginning
	// As is one of the readers that the function names. With no Cursor, the page begins after what that has acknowledged.
	As string
	// AcceptGap goes on past changes that the feed no longer has. Without it, those give FeedGap.
	AcceptGap bool
	// Readers share the feed by group, and this is the one with the number Reader, from 1. Both are zero for the whole feed.
	Reader, Readers int
}

// ChangePage is the changes that follow a cursor.
type ChangePage struct {
	Changes []Change `json:"changes"`
	Cursor  string   `json:"cursor"`
	More    bool     `json:"more,omitempty"` // can be read at once
	Gap     bool     `json:"gap,omitempty"`  // that the reader has accepted. The changes that are missing may be of any group
	// Silent counts the shards that gave no answer. Their changes come in later pages.
	Silent int `json:"silent_shards,omitempty"`
}

// Change is one committed write. Its group and version name it for good.
type Change struct {
	Group           string    `json:"group"`
	Version         uint64    `json:"version"`
	Time            time.Time `json:"time"`
	Method          string    `json:"method,omitempty"` // one that begins with "$" is the platform's
	Caller          string    `json:"caller,omitempty"` // admin, player:ID, group:FUNCTION/GROUP or timer:NAME
	FunctionVersion uint64    `json:"function_version"`
	Staged          bool      `json:"staged,omitempty"` // the group ran that version's staged code
	Keys            []Key     `json:"keys"`

	Gap     bool `json:"gap,omitempty"`     // the group's writes before this one were not all reported
	Reset   bool `json:"reset,omitempty"`   // the group has no keys but these
	Partial bool `json:"partial,omitempty"` // and those that its next copies bring
}

// Patched says what a patch has done.
type Patched struct {
	Version uint64 `json:"version"`
	Set     int    `json:"set"`     // keys and timers
	Deleted int    `json:"deleted"` // the same
}
