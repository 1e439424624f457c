package env

import "tagalong/internal/function"

// Threads lets a node divide its groups among lanes, and have each take its turns beside those of the rest of the node, its hub.
//
// In such a turn a lane uses its own Disk and Runner. It may also use the Clock, the logs, the Authority and the Network's HasRoom and PassedOver.
type Threads interface {
	// Lanes may differ from run to run.
	Lanes() int
	// Disk gives a lane's way to the node's disk. It need be right only about the keys that no other lane writes, and outside the slots
	// and the lists of work, about those that were written before the Start.
	Disk(lane int) Disk
	// Runner gives a lane's way to the node's runner.
	Runner(lane int) function.Runner
	// Wanted reports whether lanes should take their own turns just now.
	Wanted() bool
	// Start runs a lane's turn, and then calls ended in a later turn of the hub. To the Disk, the lane's writes are part of that turn.
	Start(lane int, turn, ended func())
	// Wait returns once that has been called, which it may do itself.
	Wait(lane int)
}
