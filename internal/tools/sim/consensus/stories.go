// Package consensus has the stories of elections, bids, reads and catching up.
package consensus

import (
	"time"

	"tagalong/internal/tools/sim/stage"
)

const ms = time.Millisecond

// Stories is filled by the files of this package.
var Stories stage.Area
