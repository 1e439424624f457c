package local

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"syscall"
	"time"
)

// MaxStallShare leaves a node enough time to be called slow, rather than out.
const MaxStallShare = 0.5

// Stall has nodes lose a share of their time in short stops, as on a host that other tenants keep busy. A share of zero ends it.
func (c *Cluster) Stall(ctx context.Context, share float64, nodes ...string) error {
	if err := checkStallShare(share); err != nil {
		return err
	}
	return c.orderNodes(ctx, "stall", order{Share: share}, nodes)
}

func checkStallShare(share float64) error {
	if !(share >= 0 && share <= MaxStallShare) {
		return fmt.Errorf("a node can be stalled for a share of 0 to %v of its time, not %v", MaxStallShare, share)
	}
	return nil
}

// stall replaces the node's stalls. They last for this run of the node.
func (n *node) stall(share float64) error {
	if err := checkStallShare(share); err != nil {
		return err
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if !n.alive() {
		return fmt.Errorf("%s is not running: use `fault start`", n.name())
	}
	if n.stallOrders++; share > 0 {
		go n.keepStalling(n.process, n.stallOrders, share)
	}
	return nil
}

func (n *node) keepStalling(p *process, order int, share float64) {
	random := rand.New(rand.NewPCG(uint64(n.index), 0)) // so that two runs meet the same stalls
	for {
		length := drawStall(random)
		time.Sleep(min(time.Duration(random.ExpFloat64()*float64(meanStall)*(1-share)/share), time.Minute))
		if !n.stallOnce(p, order, length) {
			return
		}
	}
}

const meanStall = 5 * time.Millisecond

// drawStall gives 1 to 12 ms, and one time in forty up to 50.
func drawStall(random *rand.Rand) time.Duration {
	least, most := 1.0, 12.0
	if random.IntN(40) == 0 {
		least, most = 12, 50
	}
	return time.Duration(least * math.Pow(most/least, random.Float64()) * float64(time.Millisecond))
}

// stallOnce reports whether the order still stands. It doesn't wake a node that is paused.
func (n *node) stallOnce(p *process, order int, length time.Duration) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.stallOrders != order || !p.alive() {
		return false
	}
	if n.state == Running {
		p.signal(syscall.SIGSTOP)
		time.Sleep(length)
		p.signal(syscall.SIGCONT)
	}
	return true
}
