// Package clocks has the stories of wrong clocks, and of the cluster's time.
package clocks

import (
	"time"

	"tagalong/internal/tools/sim/stage"
)

const ms = time.Millisecond

// Stories is filled by the files of this package.
var Stories stage.Area
