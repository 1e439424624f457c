package local

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"
)

const (
	ordersQueued = 4096 // for each supervisor
	orderTimeout = 10 * time.Second
)

// Couriers take a Cluster's faults to supervisors that may be out. Each supervisor gets its orders in turn, as soon
// as it can be reached, and holds up no other. A fault then returns before it is in force, and never fails.
type Couriers struct {
	*Cluster
	post    func(context.Context, string, string, order) error
	ctx     context.Context
	abandon context.CancelFunc
	queues  map[string]chan errand
	running sync.WaitGroup
	cuts    sync.Map // by supervisor: the *order of its latest cuts
	lost    atomic.Int64
}

type errand struct {
	action string
	order  *order
}

// NewCouriers starts a courier for each supervisor.
func NewCouriers(c *Cluster) *Couriers {
	k := &Couriers{Cluster: new(*c), post: c.post, queues: map[string]chan errand{}}
	k.ctx, k.abandon = context.WithCancel(context.Background())
	k.deliver = k.enqueue
	for _, n := range c.Nodes {
		if k.queues[n.Supervisor] == nil {
			queue := make(chan errand, ordersQueued)
			k.queues[n.Supervisor] = queue
			k.running.Go(func() { k.serve(n.Supervisor, queue) })
		}
	}
	return k
}

func (k *Couriers) enqueue(supervisor, action string, o order) {
	if action == "cut" {
		k.cuts.Store(supervisor, &o)
	}
	select {
	case k.queues[supervisor] <- errand{action, &o}:
	default:
		k.lost.Add(1)
	}
}

func (k *Couriers) serve(supervisor string, queue chan errand) {
	for e := range queue {
		var refusal error
		unreached := poll(k.ctx, func() error {
			if latest, _ := k.cuts.Load(supervisor); e.action == "cut" && latest != e.order {
				return nil
			}
			ctx, cancel := context.WithTimeout(k.ctx, orderTimeout)
			defer cancel()
			if refusal = k.post(ctx, supervisor, e.action, *e.order); errors.Is(refusal, errNoSupervisor) {
				return refusal
			}
			return nil
		})
		if unreached != nil || refusal != nil {
			k.lost.Add(1)
		}
	}
}

// Close waits a while for the last orders, and counts all that were refused or never arrived.
func (k *Couriers) Close() (lost int64) {
	for _, queue := range k.queues {
		close(queue)
	}
	defer time.AfterFunc(orderTimeout, k.abandon).Stop()
	k.running.Wait()
	k.abandon()
	return k.lost.Load()
}
