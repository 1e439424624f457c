// Package copies has the stories of bounded and causal copies, and of sessions.
package copies

import (
	"time"

	"tagalong/internal/tools/sim/stage"
)

const ms = time.Millisecond

// Stories is filled by the files of this package.
var Stories stage.Area
