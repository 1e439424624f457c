// Package sheets has the stories of keys that are written at any site.
package sheets

import (
	"time"

	"tagalong/internal/tools/sim/stage"
)

const ms = time.Millisecond

// Stories is filled by the files of this package.
var Stories stage.Area
