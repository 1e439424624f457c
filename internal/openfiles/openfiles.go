// Package openfiles shares out a node's limit on open files. A store that can't open one stops its node.
package openfiles

import (
	"math"
	"syscall"
)

const storeFiles = 512

// Parts are how many connections of each kind a node may have. An eighth of the limit is left for its peers.
type Parts struct{ Clients, Endpoints int }

// Shares gives this process's.
func Shares() Parts {
	limit := math.MaxInt32
	if files := new(syscall.Rlimit); syscall.Getrlimit(syscall.RLIMIT_NOFILE, files) == nil {
		limit = int(min(files.Cur, math.MaxInt32))
	}
	return Parts{Clients: limit/4*3 - storeFiles, Endpoints: limit / 8}
}
