// Package calllog keeps an entry's last calls that were late or did not succeed. A call that goes well never comes here.
package calllog

import (
	"cmp"
	"slices"
	"strings"
	"sync"
	"time"

	"tagalong/internal/api/schema"
	"tagalong/internal/call"
)

const (
	kept         = 1024 // of each outcome, so that a flood of one leaves the others
	maxTextBytes = 256  // of what is only shown, and never searched for
)

// ShownFor is how long a node shows a call or a function's log line. Either may quote a player who has since been erased.
const ShownFor = 24 * time.Hour

// A Log may be used from any goroutine.
type Log struct {
	mu    sync.Mutex
	rings [len(schema.Outcomes)]ring
}

type ring struct {
	calls []logged
	added int
}

// logged has the parts of a LoggedCall that are dear to spell out in their own forms, since most are never read.
type logged struct {
	schema.LoggedCall
	caller call.Caller
	path   call.Path
	timing call.Timing
}

// OutcomeOf says what went wrong with a call, given that something did.
func OutcomeOf(err *call.Error) schema.Outcome {
	switch {
	case err == nil:
		return schema.Late
	case err.Refused():
		return schema.Refused
	case err.Crashed():
		return schema.Crashed
	}
	return schema.Failed
}

// Add records a call that has ended. It keeps none of the request's memory.
func (l *Log) Add(req *call.Request, reply *call.Reply, took time.Duration, now time.Time) {
	outcome := OutcomeOf(reply.Err)
	l.mu.Lock()
	defer l.mu.Unlock()
	r := &l.rings[slices.Index(schema.Outcomes[:], outcome)]
	if last := r.newest(0); last != nil && last.Code == call.Overloaded && reply.Err.Code == call.Overloaded && last.caller == req.Caller && now.Sub(last.Time) < time.Second {
		last.Repeats++ // so a caller who is past her limit pushes nobody else's calls out
		return
	}
	c := logged{
		LoggedCall: schema.LoggedCall{
			Time: now, Node: reply.Node, Group: call.Group{Function: Clip(req.Group.Function, call.MaxNameBytes), Name: Clip(req.Group.Name, call.MaxNameBytes)},
			Method: Clip(req.Method, maxTextBytes), Version: reply.FunctionVersion, RequestID: Clip(req.ID, maxTextBytes), Outcome: outcome, Ms: ms(took),
		},
		caller: req.Caller, path: reply.Path, timing: reply.Timing,
	}
	if reply.Err != nil {
		c.Code, c.Cause = call.Code(strings.Clone(string(reply.Err.Code))), Clip(reply.Err.Detail, maxTextBytes)
	}
	if len(r.calls) < kept {
		r.calls = append(r.calls, c)
	} else {
		r.calls[r.added%kept] = c
	}
	r.added++
}

// newest gives the call that so many have followed, or nil.
func (r *ring) newest(followers int) *logged {
	if followers >= len(r.calls) {
		return nil
	}
	return &r.calls[(r.added-1-followers)%kept]
}

// Find gives the newest calls that a query picks, which must have a limit.
func (l *Log) Find(q schema.CallQuery, now time.Time) (found []schema.LoggedCall) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for i := range l.rings {
		r, room := &l.rings[i], q.Limit
		for n := 0; n < len(r.calls) && room > 0; n++ {
			if c := r.newest(n); now.Sub(c.Time) < ShownFor && c.matches(&q) {
				found, room = append(found, c.spelled()), room-1
			}
		}
	}
	return Newest(found, q.Limit)
}

// Newest sorts some calls, and keeps so many.
func Newest(calls []schema.LoggedCall, limit int) []schema.LoggedCall {
	slices.SortStableFunc(calls, func(a, b schema.LoggedCall) int { return b.Time.Compare(a.Time) })
	return calls[:min(len(calls), limit)]
}

func (c *logged) matches(q *schema.CallQuery) bool {
	return (q.Player == "" || q.Player == c.caller.Player() || q.Player == c.Player()) &&
		cmp.Or(q.Function, c.Function) == c.Function && cmp.Or(q.Name, c.Name) == c.Name && cmp.Or(q.Outcome, c.Outcome) == c.Outcome
}

func (c *logged) spelled() schema.LoggedCall {
	whole := c.LoggedCall
	whole.Time, whole.Caller, whole.Path = c.Time.UTC(), c.caller.String(), schema.PathNames(c.path)
	if c.timing != (call.Timing{}) {
		whole.PartsMs = map[string]float64{}
		for i, part := range c.timing.Parts() {
			whole.PartsMs[call.TimingParts[i]] = ms(*part)
		}
	}
	return whole
}

func ms(d time.Duration) float64 { return float64(d.Microseconds()) / 1000 }

// Clip copies a user's text, up to a limit.
func Clip(text string, limit int) string {
	if len(text) > limit {
		return strings.ToValidUTF8(text[:limit], "") + "…"
	}
	return strings.Clone(text)
}
