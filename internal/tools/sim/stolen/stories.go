// Package stolen has the stories of stolen nodes, and of what they can forge.
package stolen

import (
	"time"

	"tagalong/internal/tools/sim/stage"
)

const ms = time.Millisecond

// Stories is filled by the files of this package.
var Stories stage.Area
