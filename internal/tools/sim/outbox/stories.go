// Package outbox has the stories of messages, timers, HTTP requests and feeds.
package outbox

import (
	"time"

	"tagalong/internal/tools/sim/stage"
)

const ms = time.Millisecond

// Stories is filled by the files of this package.
var Stories stage.Area
