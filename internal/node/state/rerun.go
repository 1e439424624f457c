package state

import (
	"tagalong/internal/function"
	"tagalong/internal/node/mutant"
	"tagalong/internal/wire"
)

// A site's run of a request is skipped if another run has committed first, and the two may differ. So the owner runs again
// each later write that has read while that one was pending, and so on for those. See journal/bugs/causal/write-builds-on-a-skipped-run.md.

// Doubts reports whether a stream's next write must run again, unless it is a repeat. One that changed nothing has built on nothing.
func (s *Stream) Doubts(w *Write) bool {
	return w.HasCall() && len(w.Effects) > 0 && !w.Run.Blind && w.Run.Base < s.Doubted && !mutant.On("write builds on a skipped run")
}

// Pass moves a stream past its next write. Counted says whether the site's run of it is the one that counts, or is like that.
func (s *Stream) Pass(w *Write, counted bool) {
	if s.Position = w.Position; !counted {
		s.Doubted = w.Position
	}
}

// RanAlike reports whether a repeat is sure to have done what its request's first run did. Blind runs are alike only under the same code.
func (d *Draft) RanAlike(w *Write) bool {
	_, first := d.recordOf(w)
	return w.Run.Blind && first != nil && (first.FunctionVersion == w.Record.FunctionVersion || mutant.On("blind runs are alike across a deploy"))
}

// takes is true of the effects that remove a counter's adds, or will.
func takes(e *function.Effect) bool { return onValue(*e) && (!isAdd(e) || isEnding(e)) }

// sawOf gives what a site's run had seen of a counter that it takes from, or nil.
func (w *Write) sawOf(key string) *function.Seen {
	for i := range w.Effects {
		if e := &w.Effects[i]; e.Key == key && takes(e) && e.Seen.Stream != 0 && !mutant.On("second run takes adds that the first never saw") {
			return &e.Seen
		}
	}
	return nil
}

// ViewFor gives the state that a stream's write runs again on, which for nil is the draft. It has the values that have expired since the first run.
// The counters that its site took from lack the adds that the site had not seen: nobody would be told if the second run took those.
func (d *Draft) ViewFor(w *Write) *Draft {
	if w == nil {
		return d
	}
	view := d.Fork(d.base)
	if past := view.asOf(w); past.differs() {
		view = NewDraft(d.Header, past)
	}
	for i := range w.Effects {
		e := &w.Effects[i]
		old := view.open(valueKeys + e.Key)
		if len(old.tally) == 0 || w.sawOf(e.Key) != &e.Seen {
			continue
		}
		all, _ := old.count()
		unseen := decodeTally(old.tally).without(e.Seen)
		if seen := all.minus(unseen.sum()); seen == (wide{}) && len(unseen.shares) > 0 {
			view.delete(old.key)
		} else {
			view.set(old.key, counter(seen, old.Expires, new(tally)).encode())
		}
	}
	return view
}

// MergeRerun applies the owner's run of a stream's next write, in place of its site's.
func (d *Draft) MergeRerun(s *Stream, w, rerun *Write, now int64) {
	for i := range rerun.Effects {
		e := &rerun.Effects[i]
		if saw := w.sawOf(e.Key); takes(e) && saw != nil {
			if e.Seen = *saw; len(saw.Tally) == 0 {
				e.Seen.Tally = wire.Encode(new(tally)) // by which an add is known to end its counter
			}
		} else if isAdd(e) && !takes(e) {
			e.Seen.Stream = s.ID // so that the site's later deletes take it
		}
	}
	undone := only(w.Effects, func(e function.Effect) bool { return rerun.sawOf(e.Key) == nil })
	d.noteHidden(undone, d.Header.Version+1)
	rerun.Run.Now, rerun.Record.Age, rerun.From = w.Run.Now, w.Record.Age, w.From
	d.Merge(rerun, now)
	s.Pass(w, false)
}

// MergeRefusal keeps a stream's next write, which the owner has refused. It gives what Keep does.
func (d *Draft) MergeRefusal(s *Stream, w *Write, cause string, now int64) *Failure {
	d.Header.Version++ // the site's view changes
	d.noteHidden(w.Effects, d.Header.Version)
	d.endStep(&Write{Record: Record{FunctionVersion: d.Header.FunctionVersion}})
	s.Pass(w, false)
	d.noteRefusal(StreamPosition{Stream: s.ID, At: w.Position})
	d.recordRefusal(w)
	return d.Keep(s.ID, s.Nonce, w, cause, now)
}
