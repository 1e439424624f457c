package outage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"tagalong/internal/tools/local"
)

const undoTimeout = time.Minute

// Cluster takes faults. *local.Cluster is one.
type Cluster interface {
	Kill(ctx context.Context, nodes ...string) error
	Start(ctx context.Context, nodes ...string) error
	Pause(ctx context.Context, nodes ...string) error
	Resume(ctx context.Context, nodes ...string) error
	Wipe(ctx context.Context, nodes ...string) error
	SetCuts(ctx context.Context, cuts ...local.Cut) error
}

// Injector carries a Plan out.
type Injector struct {
	Cluster Cluster
	// Repaired says that no group is short of a replica. Until then a second wipe could destroy what no promise covers, so it is only a kill.
	Repaired func(context.Context) bool

	active map[int]Outage // by place in the plan
	done   []Outage
	wiped  bool
}

// Run injects each outage at its time after start, and gives them back with their real times.
// However it ends, it leaves no fault in force.
func (in *Injector) Run(ctx context.Context, plan Plan, start time.Time) (happened []Outage, err error) {
	type event struct {
		at     time.Duration
		outage int
	}
	var events []event
	for i, o := range plan {
		events = append(events, event{o.From, i}, event{o.Until, i})
	}
	slices.SortStableFunc(events, func(a, b event) int { return cmp.Compare(a.at, b.at) })
	in.active = map[int]Outage{}
	// A request that is under way is never abandoned, or it could take effect after its own undoing.
	act := func(step func(context.Context) error) error {
		steady, cancel := context.WithTimeout(context.WithoutCancel(ctx), undoTimeout)
		defer cancel()
		return step(steady)
	}
	toggle := func(i int) error {
		if _, begun := in.active[i]; begun {
			return act(func(ctx context.Context) error { return in.end(ctx, i, start) })
		}
		return act(func(ctx context.Context) error { return in.begin(ctx, i, plan[i], start) })
	}
	for _, e := range events {
		select {
		case <-ctx.Done():
			err = ctx.Err()
		case <-time.After(time.Until(start.Add(e.at))):
			if err = toggle(e.outage); err != nil {
				err = fmt.Errorf("%s of %v: %w", plan[e.outage].Kind, plan[e.outage].Victims(), err)
			}
		}
		if err != nil {
			break
		}
	}
	for _, i := range slices.Sorted(maps.Keys(in.active)) {
		err = errors.Join(err, toggle(i))
	}
	return in.done, err
}

func (in *Injector) begin(ctx context.Context, i int, o Outage, start time.Time) error {
	if o.Kind == Wipe && in.wiped && !in.Repaired(ctx) {
		o.Kind = Kill
	}
	o.From = time.Since(start)
	in.active[i] = o
	switch o.Kind {
	case Pause:
		return in.Cluster.Pause(ctx, o.Nodes...)
	case Kill:
		return in.Cluster.Kill(ctx, o.Nodes...)
	case Wipe:
		in.wiped = true
		if err := in.Cluster.Kill(ctx, o.Nodes...); err != nil {
			return err
		}
		return in.Cluster.Wipe(ctx, o.Nodes...)
	}
	return in.setCuts(ctx)
}

func (in *Injector) end(ctx context.Context, i int, start time.Time) error {
	o := in.active[i]
	delete(in.active, i)
	o.Until = time.Since(start)
	in.done = append(in.done, o)
	switch o.Kind {
	case Pause:
		return in.Cluster.Resume(ctx, o.Nodes...)
	case Kill, Wipe:
		return in.Cluster.Start(ctx, o.Nodes...)
	}
	return in.setCuts(ctx)
}

func (in *Injector) setCuts(ctx context.Context) error {
	var cuts []local.Cut
	for _, o := range in.active {
		if o.Kind == Partition || o.Kind == OneWay {
			cuts = append(cuts, local.Cut{From: o.Nodes, To: o.Others, OneWay: o.Kind == OneWay})
		}
	}
	return in.Cluster.SetCuts(ctx, cuts...)
}
