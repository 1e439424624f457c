package main

import (
	"cmp"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"
)

// A step is an answered call of a strict group, which took effect between from and to.
type step struct {
	*call
	from, to moment
}

// steps are in order of version, each write before the reads that saw it.
func (h *history) steps() (steps []step) {
	for _, w := range h.writes {
		if w.ack != nil {
			steps = append(steps, step{w.ack, w.possible, w.acked})
		}
	}
	for _, c := range h.reads {
		steps = append(steps, step{c, c.Start, c.End})
	}
	slices.SortStableFunc(steps, func(a, b step) int { return cmp.Compare(a.Version, b.Version) })
	return steps
}

// checkOwners holds the headers of a strict group to their meaning.
func (h *history) checkOwners(found findings) {
	owners := map[uint64]*call{}
	for _, c := range h.calls {
		if !c.ok() {
			continue
		}
		if first := cmp.Or(owners[c.Epoch], c); first.Node != c.Node {
			found.add(oneOwner, "%v and %v both have epoch %d", first, c, c.Epoch)
		}
		owners[c.Epoch] = c
	}
	steps := h.steps()
	for i, a := range steps {
		for _, b := range steps[i+1:] {
			switch {
			case a.Version == b.Version && !b.isRead():
				found.add(versions, "%v and %v both made version %d", a.call, b.call, a.Version)
			case b.to < a.from && (a.Version < b.Version || !a.isRead()):
				found.add(versions, "%v had version %d, and later %v had %d", b.call, b.Version, a.call, a.Version)
			case a.Epoch > b.Epoch && (a.Version < b.Version || a.to < b.from), a.Epoch < b.Epoch && b.to < a.from:
				found.add(versions, "%v has epoch %d and %v has %d", a.call, a.Epoch, b.call, b.Epoch)
			}
		}
	}
	for _, f := range h.faults {
		sides := map[bool]*call{}
		for _, s := range steps {
			if f.Kind == "partition" && f.Sure < s.from && s.to < f.Until {
				sides[slices.Contains(f.Nodes, s.Entry)] = s.call
			}
		}
		if len(sides) == 2 {
			found.add(oneOwner, "%v and %v were answered on two sides of a partition", sides[true], sides[false])
		}
	}
}

// checkStrict checks a group of marks. With the versions in real-time order, it is linearizable if each read shows exactly the
// acknowledged marks up to its version, and all that the read before it showed.
func (h *history) checkStrict(found findings) {
	var before set
	for _, s := range h.steps() {
		if !s.isRead() {
			continue
		}
		shown := h.marks(s.call, found)
		if i, lost := before.beyond(shown); lost {
			found.add(linearizable, "%v lacks %v, which an earlier version showed", s.call, h.writes[i].call)
		}
		before = shown
		for _, w := range h.writes {
			if w.ack != nil && shown.has(w.index) != (w.ack.Version <= s.Version) || w.acked < s.Start && !shown.has(w.index) {
				found.add(linearizable, "%v at version %d is wrong about %v at version %d", s.call, s.Version, w.ack, w.ack.Version)
			}
		}
	}
}

// searched says which groups are checked by a search for a linearization, which takes no header's word.
func searched(group string) bool { return isRegister(group) || functionOf(group) == "inventory" }

// A cell is the state of a register or of one item. An absent value is empty.
type cell struct {
	value string
	count int64
}

func orEmpty(s *string) string {
	if s == nil {
		return ""
	}
	return *s
}

// apply reports whether a call could have had its reply in that state, and the state that it leaves. Any outcome fits no reply.
func apply(state, input, _ any) (bool, any) {
	s, c := state.(cell), input.(*call)
	a, got, silent := c.Argument, c.Result, !c.ok() && c.Status != 422
	switch c.Method {
	case "get":
		return orEmpty(got.Value) == s.value, s
	case "list":
		return got.Items[a.Key] == s.count, s
	case "put":
		return true, cell{value: a.Value}
	case "delete":
		return true, cell{}
	case "cas":
		if orEmpty(a.Old) != s.value {
			return silent || !got.Swapped, s
		}
		return silent || got.Swapped, cell{value: a.Value}
	case "spend":
		if s.count < a.N {
			return !c.ok(), s
		}
		a.N = -a.N
	}
	return silent || c.ok() && got.Count == s.count+a.N, cell{count: s.count + a.N}
}

func (h *history) search(found findings) {
	var operations []porcupine.Operation
	add := func(c *call, from, to moment) {
		operations = append(operations, porcupine.Operation{Input: c, Call: int64(from), Return: int64(to)})
	}
	for _, c := range h.calls {
		if c.isRead() && c.ok() || c.Status == 422 {
			add(c, c.Start, c.End)
		}
	}
	for _, w := range h.writes {
		if w.possible != never {
			add(cmp.Or(w.ack, &call{Method: w.Method, Argument: w.Argument}), w.possible, w.acked)
		}
	}
	model := porcupine.Model{Init: func() any { return cell{} }, Step: apply}
	if verdict := porcupine.CheckOperationsTimeout(model, operations, 20*time.Second); verdict != porcupine.Ok {
		found.add(linearizable, "%s: the search's verdict is %s", h.calls[0].Group, verdict)
	}
}

func (h *history) checkBounded(found findings) {
	for _, read := range h.reads {
		if functionOf(read.Group) == "score" {
			h.checkScore(read, found)
			continue
		}
		shown := h.marks(read, found)
		for _, w := range h.writes {
			if w.acked < read.Start-bound && !shown.has(w.index) {
				found.add(boundedLag, "%v lacks %v", read, w.ack)
			}
		}
	}
}

// checkScore checks a total to which each write adds 1.
func (h *history) checkScore(read *call, found findings) {
	var due, least, most int64
	for _, w := range h.writes {
		if w.acked < read.Start-bound {
			due++
			least = max(least, due, w.ack.Result.Total)
		}
		if w.possible < read.End {
			most++
		}
	}
	if read.Result.Total > most {
		found.add(atMostOnce, "%v shows %d of at most %d", read, read.Result.Total, most)
	}
	if read.Result.Total < least {
		found.add(boundedLag, "%v shows %d of at least %d", read, read.Result.Total, least)
	}
}
