// Package watches has the stories of watches.
package watches

import (
	"time"

	"tagalong/internal/tools/sim/stage"
)

const ms = time.Millisecond

// Stories is filled by the files of this package.
var Stories stage.Area
