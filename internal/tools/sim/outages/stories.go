// Package outages has the stories of nodes that go out, stop or restart, and of the verdicts on them.
package outages

import (
	"time"

	"tagalong/internal/tools/sim/stage"
)

const ms = time.Millisecond

// Stories is filled by the files of this package.
var Stories stage.Area
