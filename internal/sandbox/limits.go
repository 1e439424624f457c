package sandbox

import (
	"time"

	"tagalong/internal/call"
)

// Limits that functions can reach. docs/reference/limits.md lists them.
const (
	MaxModuleBytes = 32 << 20

	maxFuel        = 2_000_000_000
	maxWaivedFuel  = 2 * maxFuel
	maxStartFuel   = 3 * maxFuel // of each step of initialization, in which a script and its packages are parsed
	maxStackBytes  = 4 << 20     // of native stack, which the engine doubles as needed
	maxMemoryBytes = 64 << 20
	maxKeyBytes    = call.MaxArgumentBytes
	maxEffectBytes = 2 * call.MaxGroupBytes // enough to rewrite a whole group
	maxLogBytes    = 16 << 10               // of one call; the rest is dropped
	maxDetailBytes = 4 << 10
	minTimerPeriod = call.MinTimerPeriod

	maxAsideBytes = 2 * call.MaxGroupBytes     // of answers that goroutines have yet to take
	maxGoroutines = maxMemoryBytes / (2 << 10) // as many as have room for a stack

	maxCompileTime  = 20 * time.Second // of CPU
	maxCompileBytes = 768 << 20
)

// How calls share a node. None of these is a limit of the function's, which is the same on every node.
const (
	usualMemoryBytes = 16 << 20         // set aside for a call on a worker, until it asks for more
	maxRunTime       = 10 * time.Second // many times what the fuel lasts on a sound machine
)

// What a call may use within a node's turn.
const (
	tryFuel        = 4_000_000
	tryTime        = 2 * time.Millisecond // more than that fuel takes with cold caches, so that few attempts are given up for it
	tryStackBytes  = 512 << 10
	tryGrowthBytes = 2 << 20
)

// What a light call may use. Its fuel takes about as long as handing a call to a worker and back.
const (
	lightFuel = 500_000
	lightTime = 250 * time.Microsecond
)

// A call of over dearFuel takes 2 ms or more. Workers count dearTime against it before it starts, which lets any cheaper one pass.
const (
	dearFuel = 2 * tryFuel
	dearTime = 2 * leeway
)

// longTime is what a call that is more than light may usually take in a turn. A longer one holds up the votes of others,
// and with cold caches often passes tryTime, and so runs twice.
const longTime = 300 * time.Microsecond

// Prices in fuel of the host's work, besides one unit for each byte copied.
const (
	hostCallFuel = 200
	stateFuel    = 2_000 // to look up a key or start a scan
	entryFuel    = 300   // for each key that a scan passes
	collateFuel  = 500   // for each byte of two texts that are compared
)

// pinFuel is what a Go guest spends on pinning a goroutine for one conversion.
const pinFuel = 800

// A guest calls the host after each slice of fuel, or of frames.
const (
	sliceFuel       = 50_000
	sliceStackBytes = 64 << 10
	// A slice that seems longer than this may have been paused or descheduled, which is not the guest's fault.
	maxSliceTime = 5 * time.Millisecond
	// So may one that seems to have computed for longer than this: a thread's clock runs on while a hypervisor stops the machine.
	maxSliceWork = time.Second
)
