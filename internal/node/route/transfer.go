package route

import "time"

// SlowTransfer is how long some bytes may take to cross a slow link, of 4 Mbit/s. To send them again any sooner might only fill it.
func SlowTransfer(bytes int) time.Duration { return time.Duration(bytes) * 2 * time.Microsecond }
