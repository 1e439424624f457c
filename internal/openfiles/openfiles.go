// Package openfiles shares out a node's limit on open files. A store that can't open one stops its node.
package openfiles

import (
	"math"
	"sync/atomic"
	"syscall"
)

const (
	storeFiles   = 512
	filesPerPeer = 3 // two connections, and one that is being opened
)

var peers atomic.Int64

// ExpectPeers says how many nodes may connect to this one. Their files come out of the clients' share.
func ExpectPeers(count int) { peers.Store(int64(count)) }

// Parts are how many connections of each kind a node may have. Its peers get what they need, and at least an eighth of the limit.
type Parts struct{ Limit, Clients, Endpoints, Peers int }

// Shares gives this process's.
func Shares() Parts {
	limit := math.MaxInt32
	if files := new(syscall.Rlimit); syscall.Getrlimit(syscall.RLIMIT_NOFILE, files) == nil {
		limit = int(min(files.Cur, math.MaxInt32))
	}
	return shareOut(limit, int(peers.Load()))
}

func shareOut(limit, peers int) Parts {
	p := Parts{Limit: limit, Endpoints: limit / 8, Peers: max(limit/8, filesPerPeer*peers)}
	p.Clients = max(limit-storeFiles-p.Endpoints-p.Peers, 0)
	return p
}
