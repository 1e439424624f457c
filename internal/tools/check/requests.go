package check

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/tools/history"
)

// fate is what the clients learned of a request.
type fate uint8

const (
	rejected fate = iota // it changed nothing
	unknown              // it may take effect at any time after its start
	done
)

// request is all the attempts under one request ID, or a single operation without one.
type request struct {
	action
	attempts []*history.Op // by start
	fate     fate
	start    history.Time // of the first attempt that may have run
	answer   *history.Op  // the success that proves most, or failing that a spend's refusal
	rival    bool         // its ID was used for another call too
	portable bool         // see stamps.go
	stamp    string       // a portable write's, if it is sure to have one
}

// ghost is an unknown write of the same action, which nobody made.
func (r *request) ghost() *request {
	op := &history.Op{Start: r.attempts[0].Start, End: r.attempts[0].End, Code: history.NoAnswer}
	return &request{action: r.action, attempts: []*history.Op{op}, fate: unknown, start: op.Start}
}

func mayHaveRun(op *history.Op) bool {
	return op.Code == "" || op.MaybeApplied || op.Code == history.NoAnswer
}

// refusal reports whether an attempt showed that the spend was more than was held.
func (r *request) refusal(op *history.Op) bool {
	return r.verb == spend && r.n < 0 && op.Code == call.FunctionError && !op.MaybeApplied
}

func malformed(op *history.Op, err error) *Finding {
	return violation(WellFormed, "the result is not what the method gives: "+err.Error(), op)
}

// idsLast is how long a request ID must be remembered.
const idsLast = history.Time(time.Minute)

// withoutEnded leaves out the record of each attempt's leaving, if there is one of its end.
func withoutEnded(ops []*history.Op) []*history.Op {
	type sending struct {
		id string
		at history.Time
	}
	ended := map[sending]bool{}
	for _, op := range ops {
		if !op.Open && op.ID != "" {
			ended[sending{op.ID, cmp.Or(op.Sent, op.Start)}] = true
		}
	}
	return slices.DeleteFunc(ops, func(op *history.Op) bool { return op.Open && ended[sending{op.ID, op.Start}] })
}

// requests folds the group's operations, and applies the rules that concern one request.
func (g *group) requests() (requests []*request, found *Finding) {
	byID := map[string][]*request{}
	for _, op := range g.ops {
		var r *request
		for _, earlier := range byID[op.ID] {
			if first := earlier.attempts[0]; first.Method == op.Method && bytes.Equal(first.Argument, op.Argument) {
				r = earlier
			}
		}
		if r == nil {
			r = &request{action: g.sample.action(op.Method, op.Argument)}
			g.noteStamp(r, op)
			requests = append(requests, r)
			// A read's ID means nothing: each attempt runs.
			if op.ID != "" && r.writes() {
				byID[op.ID] = append(byID[op.ID], r)
			}
		}
		r.attempt(op)
	}
	for _, r := range requests {
		rivals := byID[r.attempts[0].ID]
		r.rival = len(rivals) > 1
		if found == nil {
			found = g.answersAgree(r, rivals)
		}
	}
	return requests, found
}

// provesMore compares two successes. That of a portable write which was given up may have changed nothing.
func (r *request) provesMore(op, other *history.Op) bool {
	if r.portable && op.GivenUp != other.GivenUp {
		return other.GivenUp
	}
	return op.End < other.End
}

func (r *request) attempt(op *history.Op) {
	r.attempts = append(r.attempts, op)
	if r.fate == rejected && mayHaveRun(op) && (r.writes() || op.Code == "") {
		r.fate, r.start = unknown, op.Start
	}
	switch {
	case op.Code == "" && (r.fate != done || r.provesMore(op, r.answer)):
		r.fate, r.answer = done, op
	case r.answer == nil && r.refusal(op):
		r.answer = op
	}
}

// belies gives a success that shows a repeat's "not applied" to be false, or nil. The first attempt may have spoken for itself alone.
func (r *request) belies(denial *history.Op) *history.Op {
	if mayHaveRun(denial) || denial.Counted || denial == r.attempts[0] || denial.Code == call.Conflict {
		return nil
	}
	for _, success := range r.attempts {
		explains := func(op *history.Op) bool { return mayHaveRun(op) && op.Start >= denial.End && op.Start <= success.End }
		if success.Code == "" && !success.GivenUp && !slices.ContainsFunc(r.attempts, explains) {
			return success
		}
	}
	return nil
}

func (g *group) answersAgree(r *request, rivals []*request) *Finding {
	for _, op := range r.attempts {
		switch op.Code {
		case call.BadRequest, call.Unauthenticated, call.Forbidden, call.NotFound:
			return violation(ValidRequest, "a valid request was refused with "+string(op.Code), op)
		case call.Conflict:
			if !r.rival && r.verb != unmodelled {
				return violation(ValidRequest, "a request got conflict, though no other call had its ID", op)
			}
		case call.StaleID:
			if !g.isLocalKey(r) || op.Raised || op.GivenUp {
				return violation(ValidRequest, "a request got stale_id, though its ID stamps no key", op)
			}
		case call.RequestExpired:
			born := r.attempts[0].Start
			if r.rival { // an ID is as old as its first use, by any call
				born = min(born, rivals[0].attempts[0].Start)
			}
			if age := op.End - born; age < idsLast-idsLast/50 && r.verb != unmodelled {
				return violation(ValidRequest, fmt.Sprintf("a request ID expired after only %v", time.Duration(age)), op)
			}
		}
		if op.Local && !r.portable {
			return violation(Durable, "a write was saved only locally, though it is no put or delete of a local key under a UUIDv7", op)
		}
		if success := r.belies(op); success != nil {
			return violation(AtMostOnce, "a repeat was told that its request was not applied, and an attempt that had begun by then took effect", op, success)
		}
		if r.fate != done || r.portable && op.GivenUp || r.mayBeStale() {
			continue
		}
		first := r.answer
		if op.Code == "" && (!bytes.Equal(op.Result, first.Result) || op.Version != first.Version && !r.portable) { // a site's is that of its copy
			return violation(AtMostOnce, "two attempts under one request ID got different results", first, op)
		}
		if op.Code == call.FunctionError && op.Start-first.End > 2*g.clockError {
			return violation(AtMostOnce, "a request that had succeeded was run again", first, op)
		}
	}
	for _, other := range rivals {
		if other != r && r.writes() && r.fate == done && other.fate == done && !r.mayBeOnSheet() && !other.mayBeOnSheet() {
			return violation(AtMostOnce, "two different calls succeeded under one request ID", r.answer, other.answer)
		}
	}
	return nil
}
