package env

import "tagalong/internal/function"

// Threads lets a node divide its groups among lanes, and run those at once.
//
// Within a Fork each lane uses its own Disk and Runner. All may use the Clock, the logs, the Authority and the Network's HasRoom and PassedOver.
type Threads interface {
	// Lanes may differ from run to run.
	Lanes() int
	// Disk gives a lane's way to the node's disk. It need be right only about the keys that no other lane writes, and outside the slots
	// and the lists of work, about those that were written before the Fork.
	Disk(priority int) Disk
	// Runner gives a lane's way to the node's runner.
	Runner(priority int) function.Runner
	// Pays reports whether a Fork is worth its wake-ups, if it would take so many calls and messages off the turn's own thread.
	Pays(events int) bool
	// Fork runs a step of each lane, at once or in any order, and returns when all have ended.
	Fork(step func(priority int))
}
