package check

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"tagalong/internal/call"
	"tagalong/internal/tools/history"
)

// Rule names what a history can break. docs/internals/promises.md explains each.
type Rule string

// The rules.
const (
	Linearizable Rule = "linearizable"
	Durable      Rule = "durable"
	OneOwner     Rule = "one_owner"
	NeverFalls   Rule = "never_falls"
	Fresh        Rule = "fresh"
	CausalOrder  Rule = "causal_order"
	Converges    Rule = "converges"
	AtMostOnce   Rule = "at_most_once"
	AppliedNo    Rule = "applied_no"
	ValidRequest Rule = "valid_request"
	WellFormed   Rule = "well_formed"
	Feed         Rule = "feed"
	// The last two are no broken promise, but no pass either.
	Answered  Rule = "answered"
	Undecided Rule = "undecided"
)

// MaxFindings bounds the findings that a Report spells out.
const MaxFindings = 20

// Finding is the first fault found in a group.
type Finding struct {
	Rule   Rule              `json:"rule"`
	Group  string            `json:"group,omitempty"`
	Detail string            `json:"detail"`
	Ops    []json.RawMessage `json:"ops,omitempty"` // those that Detail speaks of, in its order
}

func violation(rule Rule, detail string, ops ...*history.Op) *Finding {
	found := &Finding{Rule: rule, Detail: detail}
	for _, op := range ops {
		encoded, err := json.Marshal(op)
		if err != nil {
			encoded, _ = json.Marshal(fmt.Sprintf("%+v", *op))
		}
		found.Ops = append(found.Ops, encoded)
	}
	return found
}

// Tally counts one level's part of a history. A request is all the operations under one request ID.
type Tally struct {
	Groups     int64 `json:"groups"`
	Operations int64 `json:"operations"`
	Requests   int64 `json:"requests"`
	Answered   int64 `json:"answered"`
	// Unknown counts the writes whose outcome no client learned.
	Unknown int64 `json:"unknown"`
	// NoFinalRead counts the groups that were written and have no final read, where a lost write could hide.
	NoFinalRead int64 `json:"no_final_read"`
}

// Share is the share of requests that were answered.
func (t Tally) Share() float64 { return float64(t.Answered) / float64(max(t.Requests, 1)) }

// Report is the verdict on a history.
type Report struct {
	Pass       bool  `json:"pass"`
	Operations int64 `json:"operations"`
	// Unmodelled counts the operations whose results could not be judged, because they called no sample method.
	Unmodelled int64 `json:"unmodelled"`
	// Loose counts the groups that passed with too many unknown writes to say which of them made which change.
	Loose      int64     `json:"loose"`
	Strict     Tally     `json:"strict"`
	Bounded    Tally     `json:"bounded"`
	Causal     Tally     `json:"causal"`
	Violations int64     `json:"violations"` // groups that broke a promise
	Undecided  int64     `json:"undecided"`  // groups whose check didn't finish
	Findings   []Finding `json:"findings"`
}

var levels = []call.Level{call.Strict, call.Bounded, call.Causal}

// Passed reports whether every group was checked to the end and kept every promise, and enough was answered.
func (r Report) Passed() bool { return r.Pass }

// Level gives a level's tally.
func (r *Report) Level(level call.Level) *Tally {
	return [...]*Tally{call.Strict: &r.Strict, call.Bounded: &r.Bounded, call.Causal: &r.Causal}[level]
}

func (r *Report) count(g *group, requests []*request) {
	tally := r.Level(g.Level)
	tally.Groups++
	tally.Operations += int64(len(g.ops))
	r.Operations += int64(len(g.ops))
	written, final := false, false
	for _, request := range requests {
		tally.Requests++
		switch {
		case request.answer != nil:
			tally.Answered++
			final = final || request.answer.Final
		case request.fate == unknown:
			tally.Unknown++
		}
		written = written || request.writes() && request.fate != rejected
		if request.verb == unmodelled {
			r.Unmodelled += int64(len(request.attempts))
		}
	}
	if written && !final {
		tally.NoFinalRead++
	}
}

func (r *Report) add(found Finding) {
	if found.Rule == Undecided {
		r.Undecided++
	} else {
		r.Violations++
	}
	r.keep(found)
}

// keep holds on to the findings of the first groups by name, so that a report doesn't depend on the order of work.
func (r *Report) keep(findings ...Finding) {
	r.Findings = append(r.Findings, findings...)
	slices.SortFunc(r.Findings, func(a, b Finding) int { return cmp.Compare(a.Group, b.Group) })
	r.Findings = r.Findings[:min(len(r.Findings), MaxFindings)]
}

func (r *Report) merge(other Report) {
	r.Operations += other.Operations
	r.Unmodelled += other.Unmodelled
	r.Loose += other.Loose
	r.Violations += other.Violations
	r.Undecided += other.Undecided
	r.keep(other.Findings...)
	for _, level := range levels {
		sum, part := r.Level(level), other.Level(level)
		sum.Groups += part.Groups
		sum.Operations += part.Operations
		sum.Requests += part.Requests
		sum.Answered += part.Answered
		sum.Unknown += part.Unknown
		sum.NoFinalRead += part.NoFinalRead
	}
}

func (r *Report) conclude(options Options) {
	least := cmp.Or(options.MinAnswered, DefaultMinAnswered)
	if r.Operations == 0 && least > 0 {
		r.Findings = append(r.Findings, *violation(Answered, "the history holds no operation"))
	}
	for _, level := range levels {
		if tally := r.Level(level); tally.Requests > 0 && tally.Share() < least {
			detail := fmt.Sprintf("only %.1f%% of %s requests were answered; a pass takes %g%%", 100*tally.Share(), level, 100*least)
			r.Findings = append(r.Findings, *violation(Answered, detail))
		}
	}
	if r.Pass = len(r.Findings) == 0; r.Pass {
		r.Findings = []Finding{}
	}
}

// String lays the report out for a terminal.
func (r Report) String() string {
	var out strings.Builder
	const row = "%-8v %9v %11v %9v %14v %14v\n"
	fmt.Fprintf(&out, row, "level", "groups", "operations", "answered", "unknown writes", "no final read")
	for _, level := range levels {
		if t := r.Level(level); t.Groups > 0 {
			fmt.Fprintf(&out, row, level, t.Groups, t.Operations, fmt.Sprintf("%.2f%%", 100*t.Share()), t.Unknown, t.NoFinalRead)
		}
	}
	if r.Unmodelled > 0 {
		fmt.Fprintf(&out, "%d operations called no sample method, so their results were not judged\n", r.Unmodelled)
	}
	if r.Loose > 0 {
		fmt.Fprintf(&out, "%d groups had too many unknown writes to order each one, so those were checked by their sums\n", r.Loose)
	}
	for _, found := range r.Findings {
		fmt.Fprintf(&out, "%s\n", found)
	}
	if r.Pass {
		fmt.Fprintf(&out, "PASS: %d operations checked, no violation\n", r.Operations)
	} else {
		fmt.Fprintf(&out, "FAIL: %d operations checked, %d groups with a violation, %d undecided\n", r.Operations, r.Violations, r.Undecided)
	}
	return out.String()
}

func (f Finding) String() string {
	const longest = 600
	text := string(f.Rule)
	if f.Group != "" {
		text += fmt.Sprintf(" in %q", f.Group)
	}
	text += ": " + f.Detail
	for _, op := range f.Ops {
		if len(op) > longest {
			op = append(bytes.ToValidUTF8(op[:longest], nil), "..."...)
		}
		text += "\n    " + string(op)
	}
	return text
}
