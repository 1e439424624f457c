package route

import (
	"time"

	"tagalong/internal/call"
)

// SlowTransfer is how long some bytes may take to cross a slow link, of 4 Mbit/s. To send them again any sooner might only fill it.
func SlowTransfer(bytes int) time.Duration { return time.Duration(bytes) * 2 * time.Microsecond }

// TimeoutFor suits a call with so large an argument that is made again until it is answered. It leaves time for one repeat.
func TimeoutFor(bytes int) time.Duration { return call.DefaultTimeout + 2*SlowTransfer(bytes) }

// yieldingBytes would hold up beats and calls on such a link for over 100 ms.
const yieldingBytes = 64 << 10
