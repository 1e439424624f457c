// Package deploys has the stories of deploys, migrations and upgrades.
package deploys

import (
	"time"

	"tagalong/internal/tools/sim/stage"
)

const ms = time.Millisecond

// Stories is filled by the files of this package.
var Stories stage.Area
