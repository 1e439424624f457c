package loop

import "time"

// Clock is the machine's env.Clock.
type Clock struct{}

// Now is the package's Now.
func (Clock) Now() time.Duration { return Now() }

// Wall is the machine's idea of the date.
func (Clock) Wall() time.Time { return time.Now() }
