// Package overload tests and measures nodes that are slow, full or overloaded.
package overload

import "time"

const ms = time.Millisecond
