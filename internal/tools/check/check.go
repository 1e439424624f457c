// Package check judges a history against Tagalong's promises, one group at a time.
//
// It knows the four sample functions. Each of their calls touches one key or reads them all, so a group's
// history splits into one per key. Calls to other methods are held only to the rules that need no model.
package check

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/tools/history"
)

// Options tune a check. The zero value is ready for use.
type Options struct {
	// MinAnswered is the share of each level's requests that must have been answered, since a dead cluster breaks no promise.
	// Zero means DefaultMinAnswered, and a negative share demands nothing.
	MinAnswered float64
	// GroupTimeout is how long one group may take before it counts as undecided. Zero means DefaultGroupTimeout.
	// Once groups have failed, the others get less: see circumstances.timeout.
	GroupTimeout time.Duration

	// Killed is how many recorders were. So many files may break off.
	Killed int

	room int // the bytes that a search may fill beyond one straight pass. Zero means defaultRoom
}

// The defaults of Options.
const (
	DefaultMinAnswered  = 0.5
	DefaultGroupTimeout = time.Minute
	defaultRoom         = 256 << 20
)

// Records checks a history that is in memory.
func Records(ctx context.Context, records []history.Record, options Options) Report {
	var world circumstances
	for _, record := range records {
		world.note(record)
	}
	report := world.judge(ctx, records, options)
	report.conclude(options)
	return report
}

// circumstances are what bears on every group.
type circumstances struct {
	clockError history.Time
	losses     []history.DiskLoss
	restored   bool
	eras       []history.NewEra
	functions  map[string]history.Function
	wasted     atomic.Int64 // nanoseconds, on groups that did not pass
}

// timeout is how long a group may take. Once the history has failed, hard groups share about two timeouts
// instead of taking one each. Every group keeps time enough for a check that needs little search.
func (c *circumstances) timeout(timeout time.Duration, ops int) time.Duration {
	least := 100*time.Millisecond + time.Duration(ops)*200*time.Microsecond
	return max(timeout-time.Duration(c.wasted.Load())/2, min(timeout, least))
}

func (c *circumstances) note(record history.Record) {
	if record.Header != nil {
		c.clockError = max(c.clockError, history.Time(record.Header.ClockError))
	}
	if record.Function != nil {
		if c.functions == nil {
			c.functions = map[string]history.Function{}
		}
		c.functions[record.Function.Name] = *record.Function
	}
	if record.NewEra != nil {
		c.eras = append(c.eras, *record.NewEra)
	}
	c.restored = c.restored || record.Restore != nil
	if record.DiskLoss != nil {
		c.losses = append(c.losses, *record.DiskLoss)
	}
}

// judge checks the groups whose records are all given.
func (c *circumstances) judge(ctx context.Context, records []history.Record, options Options) Report {
	groups := map[string]*group{}
	named := func(name string) *group {
		g := groups[name]
		if g == nil {
			function, _, _ := strings.Cut(name, "/")
			g = &group{circumstances: c, Group: history.Group{Name: name}, sample: samples[function], room: cmp.Or(options.room, defaultRoom)}
			g.function, groups[name] = c.functions[function], g
		}
		return g
	}
	for _, record := range records {
		if record.Group != nil {
			named(record.Group.Name).Group = *record.Group
		}
		if record.Op != nil {
			g := named(record.Op.Group)
			g.ops = append(g.ops, record.Op)
		}
		if record.Change != nil {
			g := named(record.Change.Name())
			g.changes = append(g.changes, record.Change)
		}
		if record.Dump != nil {
			g := named(record.Dump.Name)
			g.dumps = append(g.dumps, record.Dump)
		}
	}
	var report Report
	for _, g := range groups {
		if len(g.ops)+len(g.changes)+len(g.dumps) > 0 {
			began := time.Now()
			limited, cancel := context.WithTimeout(ctx, g.readingTime()+c.timeout(cmp.Or(options.GroupTimeout, DefaultGroupTimeout), len(g.ops)))
			if !g.judge(limited, &report) {
				c.wasted.Add(int64(time.Since(began)))
			}
			cancel()
		}
	}
	return report
}

// group is one group's history.
type group struct {
	*circumstances
	history.Group
	sample   sample
	function history.Function
	ops      []*history.Op
	changes  []*history.Change // as they were read
	dumps    []*history.Dump
	initial  map[key]cell
	listings listings
	room     int  // see Options
	loose    bool // see loosely
}

// readingTime is what a check is allowed for the size of the answers, before any search.
func (g *group) readingTime() (allowed time.Duration) {
	for _, op := range g.ops {
		allowed += time.Duration(len(op.Result)>>10) * 100 * time.Microsecond
	}
	return allowed
}

func (g *group) judge(ctx context.Context, report *Report) (passed bool) {
	g.Level = cmp.Or(g.Level, g.sample.level, call.Strict)
	g.Bound = cmp.Or(g.Bound, call.DefaultBound)
	g.ops = withoutEnded(g.ops)
	slices.SortStableFunc(g.ops, func(a, b *history.Op) int { return cmp.Compare(a.Start, b.Start) })

	requests, found := g.requests()
	report.count(g, requests)
	if found == nil {
		found = g.readInitial()
	}
	if found == nil {
		found = g.consistent(ctx, requests)
	}
	if found == nil {
		found = g.fed(requests)
	}
	if found != nil {
		found.Group = strings.Clone(g.Name)
		report.add(*found)
	} else if g.loose {
		report.Loose++
	}
	return found == nil
}

// consistent applies the rules of the group's level. If they fail, it looks for a more telling cause.
func (g *group) consistent(ctx context.Context, requests []*request) *Finding {
	rules := g.ordered
	if g.Level == call.Causal {
		rules = g.causal
	}
	found := rules(ctx, requests)
	if found == nil || found.Rule == Undecided || found.Rule == ValidRequest {
		return found
	}
	for _, suspect := range []struct {
		rule   Rule
		is     func(*request) bool
		reason string
	}{
		{AppliedNo, func(r *request) bool { return r.fate == rejected && r.answer == nil }, `a write that was answered applied:"no" took effect`},
		{AtMostOnce, func(r *request) bool { return r.fate != rejected && len(r.attempts) > 1 }, "a repeated write took effect twice"},
	} {
		widened := slices.Clip(requests)
		for _, r := range requests {
			if r.writes() && suspect.is(r) {
				widened = append(widened, r.ghost())
			}
		}
		if len(widened) > len(requests) && rules(ctx, widened) == nil {
			found.Rule, found.Detail = suspect.rule, found.Detail+"; all is explained if "+suspect.reason
			break
		}
	}
	return found
}

func undecided(ctx context.Context) *Finding {
	if ctx.Err() == nil {
		return violation(Undecided, "the search for an order grew too large")
	}
	if errors.Is(ctx.Err(), context.Canceled) {
		return violation(Undecided, "the check was interrupted")
	}
	return violation(Undecided, "the check ran out of time")
}
