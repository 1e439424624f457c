package transport

import (
	"slices"
	"sync"
)

// passedOver counts the large frames that have found no room.
type passedOver struct {
	mu    sync.Mutex
	count uint64
	last  map[string]uint64 // the count at each peer's latest
}

func (p *passedOver) note(peer string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.count++; p.last == nil {
		p.last = map[string]uint64{}
	}
	p.last[peer] = p.count
}

// PassedOver names the peers whose frames have found no room since it gave an earlier count. Any goroutine may call it.
func (n *Network) PassedOver(since uint64) (peers []string, count uint64) {
	p := &n.passedOver
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.count == since {
		return nil, since
	}
	for peer, last := range p.last {
		if last > since {
			peers = append(peers, peer)
		}
	}
	slices.Sort(peers)
	return peers, p.count
}
