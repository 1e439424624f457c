package service

import (
	"encoding/json"
	"slices"
	"time"
)

// What a feed keeps, unless an operator says otherwise, and what one may say.
const (
	DefaultFeedKeep, MinFeedKeep, MaxFeedKeep    = 7 * 24 * time.Hour, time.Minute, 365 * 24 * time.Hour
	DefaultFeedBytes, MinFeedBytes, MaxFeedBytes = 4 << 30, 1 << 20, 4 << 40
)

// FeedWarnsAt is the FeedHold.Percent from which status names a reader.
const FeedWarnsAt = 50

// FeedSetting names the setting that holds a function's FeedSettings, in JSON.
func FeedSetting(function string) string { return "feed/" + function }

// FeedSettings is what operators have said of a feed.
type FeedSettings struct {
	KeepSeconds int64    `json:"keep_seconds"`
	MaxBytes    uint64   `json:"max_bytes"`
	Dropped     []string `json:"dropped,omitempty"` // named readers
	// DroppedUnder gives, for each of those, the function's version at the time. It lacks those that an earlier release dropped.
	DroppedUnder map[string]uint64 `json:"dropped_under,omitempty"`
}

// SetDropped drops or reinstates a reader that a version names.
func (s *FeedSettings) SetDropped(reader string, dropped bool, version uint64) {
	s.Dropped = slices.DeleteFunc(s.Dropped, func(name string) bool { return name == reader })
	if delete(s.DroppedUnder, reader); !dropped {
		return
	}
	if s.DroppedUnder == nil {
		s.DroppedUnder = map[string]uint64{}
	}
	s.Dropped, s.DroppedUnder[reader] = append(s.Dropped, reader), version
}

// ReadFeedSettings gives the defaults for a setting that is absent.
func ReadFeedSettings(stored []byte) FeedSettings {
	settings := FeedSettings{KeepSeconds: int64(DefaultFeedKeep / time.Second), MaxBytes: DefaultFeedBytes}
	_ = json.Unmarshal(stored, &settings) // only a node has written it
	return settings
}

// FeedRetention changes how much a feed keeps. What is nil stays as it is.
type FeedRetention struct {
	KeepSeconds *int64  `json:"keep_seconds,omitempty"`
	MaxBytes    *uint64 `json:"max_bytes,omitempty"`
}

// FeedStatus says what a feed keeps, and how far its named readers have got.
type FeedStatus struct {
	KeepSeconds int64        `json:"keep_seconds"`
	MaxBytes    uint64       `json:"max_bytes"`
	Bytes       uint64       `json:"bytes"`   // that it has now
	Readers     []FeedReader `json:"readers"` // none unless the feed is complete
	// Silent counts the shards that gave no answer, and that the numbers leave out.
	Silent int `json:"silent_shards,omitempty"`
}

// FeedReader is one that a function names.
type FeedReader struct {
	Name        string `json:"name"`
	BehindBytes uint64 `json:"behind_bytes"` // kept, and not acknowledged
	Percent     int    `json:"percent_held"` // as in a FeedHold, for the fullest shard
	Dropped     bool   `json:"dropped,omitempty"`
}

// FeedHold says how much of a shard's room is taken by changes that a named reader has yet to acknowledge. At 100 the shard takes no more.
type FeedHold struct {
	Function string `json:"function"`
	Reader   string `json:"reader"`
	Percent  int    `json:"percent_held"`
}

// JoinHolds keeps the highest of each reader's.
func JoinHolds(holds []FeedHold, more ...FeedHold) []FeedHold {
next:
	for _, h := range more {
		for i, known := range holds {
			if known.Function == h.Function && known.Reader == h.Reader {
				holds[i].Percent = max(known.Percent, h.Percent)
				continue next
			}
		}
		holds = append(holds, h)
	}
	return holds
}

// FeedAcknowledgement says that a named reader has stored all changes up to a cursor.
type FeedAcknowledgement struct {
	Cursor string `json:"cursor"`
}
