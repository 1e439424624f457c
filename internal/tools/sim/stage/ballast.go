package stage

import "runtime"

// Worlds keep little and make much garbage. With a ballast the collector runs less often, which saves a tenth of the tests' time.
// A higher GOGC would too, but it multiplies the memory of the largest worlds.
var ballast = make([]byte, 256<<20)

func init() { runtime.KeepAlive(ballast) }
