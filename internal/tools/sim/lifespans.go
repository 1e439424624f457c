package sim

import (
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node"
)

// A mayfly counts its writes. Its moults are migrations, which must not count as writes.
func init() {
	add := Method{true, func(c *Invocation) Object { return Object{"count": c.Add("n", 1)} }}
	count := Method{false, func(c *Invocation) Object { return Object{"count": c.Count("n")} }}
	moult := Method{true, func(c *Invocation) Object { return Object{"moults": c.Add("moults", 1)} }}
	methods := map[string]Method{"add": add, "count": count}
	for _, step := range moults {
		methods[function.MigrationMethod(step)] = moult
	}
	Functions["mayfly"] = Native{Methods: methods}
	Functions["hooked mayfly"] = Native{Methods: map[string]Method{"add": add, "count": count, function.MigrateMethod: moult}}
}

var moults = strings.Split("abcdefghijkl", "")

// swarm is the mayflies, and the life spans that have been deployed for them.
type swarm struct {
	*World
	level           call.Level
	spans           []time.Duration // by version, from 1
	deployedBy      []time.Duration
	listsMigrations bool
	moulted         int
	until           time.Duration
}

// life is what the manual says of a group's end, given its writes.
type life struct {
	began   time.Duration // at the earliest
	written int           // the version of its last write
}

type mayfly struct {
	call.Group
	life
	writes        int64
	writing       bool
	writingSince  time.Duration
	ended, rested bool
}

// span is the one that holds under a version: the longest since the last write, or none if any was none.
func (s *swarm) span(l life, version int) time.Duration {
	if since := s.spans[max(l.written, 1)-1 : version]; l.written != 0 && !slices.Contains(since, 0) {
		return slices.Max(since)
	}
	return 0
}

func (s *swarm) afterWrite(l life, sent time.Duration, version int) life {
	if s.span(l, version) == 0 {
		l.began = sent
	}
	return life{l.began, version}
}

// mayHaveEnded reports whether a life ran out under some version, before the next had been deployed.
func (s *swarm) mayHaveEnded(l life) bool {
	const clocksDiffer = 100 * time.Millisecond
	for version := max(l.written, 1); version <= len(s.spans); version++ {
		replaced := s.Now
		if version < len(s.deployedBy) {
			replaced = s.deployedBy[version]
		}
		if span := s.span(l, version); span != 0 && l.began+span <= replaced+clocksDiffer {
			return true
		}
	}
	return false
}

// judgeEnd allows for an unanswered write, which may have run under any version.
func (s *swarm) judgeEnd(f *mayfly) {
	f.ended = s.mayHaveEnded(f.life)
	for version := max(f.written, 1); f.writing && version <= len(s.spans); version++ {
		f.ended = f.ended || s.mayHaveEnded(s.afterWrite(f.life, f.writingSince, version))
	}
	if !f.ended {
		s.Failf("%s has ended early: its life is %+v, under the spans %v, deployed by %v", f.Group, f.life, s.spans, s.deployedBy)
	}
	s.Stats["ended groups"]++
}

// use makes one call after another. It repeats a write until its outcome is known.
func (s *swarm) use(f *mayfly, writes float64) {
	if f.rested = f.ended || s.Now >= s.until; f.rested {
		return
	}
	req := call.Request{Group: f.Group, Method: "count", Argument: Encode(Argument{}), Timeout: time.Second}
	if f.writing, f.writingSince = f.writes == 0 || s.Chance(writes), s.Now; f.writing {
		req.Method, req.ID = "add", s.TimedID(0)
	}
	var attempt func()
	attempt = func() {
		s.Send(Pick(s.Rand, s.Machines...), req, func(reply call.Reply) {
			switch {
			case reply.Err != nil && reply.Err.Code == call.NotFound:
				s.judgeEnd(f)
			case f.writing && reply.Err != nil:
				s.After(100*time.Millisecond, attempt)
				return
			case f.writing:
				f.life, f.writes, f.writing = s.afterWrite(f.life, f.writingSince, int(reply.FunctionVersion)), f.writes+1, false
			}
			s.After(s.UpTo(2*time.Second), func() { s.use(f, writes) })
		})
	}
	attempt()
}

func (s *swarm) deploy() {
	span := Pick(s.Rand, 0, time.Second, 3*time.Second, 3*time.Second, 10*time.Second, 20*time.Second)
	s.spans = append(s.spans, span)
	next := function.Deployment{Name: "mayfly", Version: uint64(len(s.spans))}
	next.Code = function.Code{Module: "mayfly " + strconv.Itoa(len(s.spans)), Export: "mayfly"}
	next.Manifest = s.manifestOf(next.Code.Export)
	s.moulted = min(s.moulted+s.Rand.IntN(2), len(moults))
	if s.listsMigrations {
		next.Manifest.Migrations = moults[:s.moulted]
	} else if s.moulted > 0 {
		next.Code.Export = "hooked mayfly"
		next.Manifest = s.manifestOf(next.Code.Export)
	}
	next.Manifest.Level, next.Manifest.Lifespan = s.level, span
	s.Demand("deploy", func(at *node.Node, done func(*call.Error)) {
		at.DeployVersion(next, func(_ function.Deployment, err *call.Error) { done(err) })
	})
	s.deployedBy = append(s.deployedBy, s.Now)
}

// disturb takes one node out at a time, and moves groups.
func (s *swarm) disturb(flies []*mayfly) {
	if s.Now >= s.until {
		return
	}
	m := Pick(s.Rand, s.Machines...)
	undo := m.Start
	switch s.Rand.IntN(4) {
	case 0:
		m.Crash()
	case 1:
		undo = m.Pause()
	case 2:
		undo = s.Sever(&Cut{Blocks: func(from, to *Machine) bool { return (from == m) != (to == m) }})
	default:
		m.Operate(func(at *node.Node, done func(*call.Error)) { at.Move(Pick(s.Rand, flies...).Group, m.Name, done) }, func(*call.Error) {})
	}
	s.After(s.UpTo(3*time.Second), func() {
		undo()
		s.After(time.Second, func() { s.disturb(flies) })
	})
}

// PlayLifespans deploys life spans at random, among calls, moves and faults. No group may end early, and in the end just those are left that have no span.
func (w *World) PlayLifespans() {
	s := &swarm{World: w, level: Pick(w.Rand, call.Strict, call.Bounded, call.Causal), listsMigrations: w.mayListMigrations()}
	s.deploy()
	s.until = w.Now + 25*time.Second
	var flies []*mayfly
	for i := range 10 {
		f := &mayfly{Group: call.Group{Function: "mayfly", Name: strconv.Itoa(i)}}
		flies = append(flies, f)
		w.followEnding(f.Group)
		w.After(w.UpTo(20*time.Second), func() { s.use(f, Pick(w.Rand, 0, 0.1, 0.5)) })
	}
	for s.disturb(flies); w.Now < s.until; w.Pass(w.UpTo(8 * time.Second)) {
		s.deploy()
	}
	for _, f := range flies {
		w.Await(2*time.Minute, func() string { return s.judgeRest(f) })
	}
}

func (s *swarm) judgeRest(f *mayfly) (complaint string) {
	if !f.rested {
		return fmt.Sprint("a call to ", f.Group, " is never answered")
	}
	reply := s.CallAt(Pick(s.Rand, s.Machines...), call.Request{Group: f.Group, Method: "count", Argument: Encode(Argument{})})
	if reply.Err != nil && reply.Err.Code == call.NotFound {
		s.judgeEnd(f)
		return ""
	}
	var result struct{ Count int64 }
	span := s.span(f.life, len(s.spans))
	if json.Unmarshal(reply.Result, &result) == nil && !f.ended && span == 0 && result.Count == f.writes {
		return ""
	}
	s.Pass(time.Second)
	return fmt.Sprintf("%s, with %d writes and a span of %v, gives %s, %v", f.Group, f.writes, span, reply.Result, reply.Err)
}
