// Package moves has the stories of groups' births, moves, repairs and ends.
package moves

import (
	"time"

	"tagalong/internal/tools/sim/stage"
)

const ms = time.Millisecond

// Stories is filled by the files of this package.
var Stories stage.Area
