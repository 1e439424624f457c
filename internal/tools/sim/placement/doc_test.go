// Package placement tests and measures where groups go as their players move.
package placement

import "time"

const ms = time.Millisecond
