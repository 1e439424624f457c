package function

import (
	"cmp"
	"time"
)

// Attendance has a function told when a player begins to watch a read of a group, and when she has stopped.
type Attendance struct {
	Watch string        `json:"watch"`              // the read
	Grace time.Duration `json:"grace_ns,omitempty"` // for which a player may be away and not leave; zero means DefaultGrace
}

// A function with Attendance has these two writes. Only the platform calls them, in the player's name and by turns.
const (
	JoinedMethod = "$attendance.joined"
	LeftMethod   = "$attendance.left"
)

const (
	// RollPeriod is how often an entry tells a group which of its players are present.
	RollPeriod = 2 * time.Second

	// rollDelay allows for a roll that its entry was still holding, to share a frame, when it died.
	rollDelay = 500 * time.Millisecond

	DefaultGrace = 10 * time.Second
	// MinGrace bears the loss of a roll.
	MinGrace, MaxGrace = 3 * time.Second, time.Hour
)

// Patience is for how long no roll must have named a player before she leaves. She may have stayed for a period after the last that did.
func (a Attendance) Patience() time.Duration {
	return RollPeriod + rollDelay + cmp.Or(a.Grace, DefaultGrace)
}

// Declared is false of a function that keeps no attendance.
func (a Attendance) Declared() bool { return a.Watch != "" }
