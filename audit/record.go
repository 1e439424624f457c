package main

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/google/uuid"
)

// A moment is the time since the run began, on the one clock that all its clients share.
type moment = time.Duration

const never = moment(math.MaxInt64)

// A record is all that the checker is given.
type record struct {
	Calls  []*call
	Faults []fault
	Trials []trial
	// Restored has a read of each group of marks in a restored backup.
	Restored []*call
	// Reached counts what the nodes say that they did. No verdict rests on it.
	Reached map[string]int
}

// A call is one HTTP request and its reply.
type call struct {
	Client       int
	Group, Level string // the group is FUNCTION/NAME
	Method       string // the function's, or "create" or "move"
	Argument     argument
	Write        int    // numbers the writes from 1; the repeats of one share its number
	ID           string // empty if the write is sent only once
	Misused      bool   // it has an acknowledged write's ID, and another method or argument
	Fresh        bool   // it says that its ID is its own
	Bulk         bool   // it says that it is in no hurry
	Socket       bool   // it goes by WebSocket
	Final        bool   // it has no session, and the replicas have had their time to converge
	Entry        string
	Timeout      time.Duration
	Start, End   moment

	Status         int // 0 if nothing came back
	Hung           bool
	Malformed      string // what was wrong with the reply's form
	Code, Applied  string
	Detail         string
	Node, Saved    string
	Epoch, Version uint64
	Result         result
}

// An argument has the fields of every sample method.
type argument struct {
	Key, Value string
	Old        *string
	N          int64
}

// A result has the fields of every sample method. The players of `nearby` are kept as Values.
type result struct {
	Count, Total  int64
	Swapped       bool
	Value         *string
	Values        map[string]string
	Counts, Items map[string]int64
}

func (c *call) ok() bool { return c.Status == 200 }
func (c *call) isRead() bool {
	return slices.Contains([]string{"get", "dump", "list", "nearby"}, c.Method)
}

// portable reports whether a call puts or deletes a local key under a UUIDv7. Only such a write is stamped by its ID, and may run at a cut-off site.
func (c *call) portable() bool {
	localKey := functionOf(c.Group) == "presence" || strings.HasPrefix(c.Argument.Key, "local/")
	return c.Level == "causal" && localKey && slices.Contains([]string{"put", "delete", "update", "leave"}, c.Method) && uuid.Validate(c.ID) == nil
}

func (c *call) isAdmin() bool { return c.Method == "create" || c.Method == "move" }

func (c *call) String() string {
	return fmt.Sprintf("[%s %s #%d by client %d at %s, %.3f-%.3f s: %d %s%s%s %s]", c.Group, c.Method, c.Write, c.Client, c.Entry,
		c.Start.Seconds(), c.End.Seconds(), c.Status, c.Node, c.Code, c.Detail, c.Saved)
}

// A fault was in force at most from From to To, and surely from Sure to Until.
type fault struct {
	Kind                  string
	Nodes                 []string
	From, Sure, Until, To moment
}

// A trial is a promise of progress, put to the test at a chosen moment.
type trial struct {
	Promise promise
	What    string
	Met     bool
}

func (r *record) summary() string {
	answered, local, lost := 0, 0, 0
	for _, c := range r.Calls {
		if c.ok() {
			answered++
		}
		if c.Saved == "local" {
			local++
		}
		if c.Code == "session_lost" {
			lost++
		}
	}
	kinds := map[string]int{}
	for _, f := range r.Faults {
		kinds[f.Kind]++
	}
	return fmt.Sprintf("%d calls, %d answered, %d saved locally, %d sessions lost, %d trials, faults %v, reached %v", len(r.Calls), answered, local, lost, len(r.Trials), kinds, r.Reached)
}
