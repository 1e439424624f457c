package copies

import (
	"cmp"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node/invoke"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/state"
	"tagalong/internal/node/turn"
)

// A site that has lost its owner takes portable writes on its sheet, and answers "local". Only a run shows whether a write is portable.

const (
	maxSheetBytes  = 256 << 10
	maxPlayerBytes = 2 << 10  // of a sheet
	littleBytes    = 32 << 10 // on all of a node's sheets

	// A session's first write is left to its client, which may have a better way round, unless the node has long heard from no other.
	leftToClient = 12 * turn.Tick
	aloneAfter   = time.Second
)

// mayBeLocal reports whether a write could be one for the sheet, as far as the call itself shows.
func (r *replica) mayBeLocal(q *Request) bool {
	c := q.Call
	borrowsMethod := c.Order.CallOff && len(c.Argument) == 0 // so a run says nothing of the write that it calls off
	return q.Writes && !q.forOwner && c.ID.Dated() && !c.Causal.Raise && len(c.Order.Stops) == 0 && !borrowsMethod &&
		r.keeper.invoker.LocalKeys(r.group, cmp.Or(r.Header.FunctionVersion, c.FunctionVersion)) != ""
}

// writeLocally runs such a write.
func (r *replica) writeLocally(q *Request, job *invoke.Job) {
	k := r.keeper
	if len(q.Call.Causal.Past.Sheets) == 0 && k.Now()-q.arrived < leftToClient && k.Health.IsolatedFor() < aloneAfter && !k.outwaited(q) {
		r.enqueue(q)
		return
	}
	job.Alone = true
	finish := func(run function.Outcome) {
		if r.dropped {
			q.Forward("")
		} else if !r.holds(&q.Call.Causal.Past) && !mutant.On("a local write ignores its token") {
			r.forward(q, call.SessionBehind)
		} else if q.forOwner = !r.answerLocally(q, job, &run); q.forOwner {
			r.refuse(q)
		} else {
			r.answerOnceSynced(q)
		}
	}
	if run, finished := k.invoker.Try(job, r); finished {
		finish(run)
	} else {
		k.invoker.Run(job, state.NewDraft(r.Header, r), r.Slot, finish)
	}
}

// answerLocally puts a run on the sheet, or finds why it needn't be, and reports false if only the owner can deal with it.
func (r *replica) answerLocally(q *Request, job *invoke.Job, run *function.Outcome) bool {
	k, c := r.keeper, q.Call
	request := k.invoker.RequestOf(c, job)
	portable := request.Portable(run) || c.Order.GivenUp && len(run.Effects) > 0 && mutant.On("a site settles a write that only the owner runs")
	if !portable || !r.takesWritesOf(job.Version) {
		return false
	}
	header, keys := r.shown()
	record, err := header.Requests.Admit(keys, c.ID, request.Digest, request.Player)
	if c.Order.GivenUp && header.Requests.LetsGivenUpRun(keys, c.ID) {
		err = nil
	}
	var settled bool
	if record == nil && err == nil {
		err = cmp.Or(header.Requests.CheckOrder(keys, c.ID, request.Player, &c.Order), header.CheckWideFence(keys, c.ID, request.Player, &c.Order, &c.Causal.Past))
		settled = c.Order.GivenUp && err != nil && err.Code != call.OutOfTurn || c.Order.CallOff && err == nil
	}
	if record == nil && err == nil && !settled {
		var wins bool
		wins, err = request.Admit(keys, &run.Effects[0], k.invoker.LatestID())
		if !wins && err == nil && r.mayLoseStamp(&request, run.Effects[0].Key) {
			return false
		}
		if err != nil && err.Code != call.StaleID || !c.ID.OfThisEra(keys) || err == nil && !r.addToSheet(c.ID, request.Digest, job, run, wins) {
			return false
		}
	}
	switch a := r.answerAlone(q, job); {
	case settled:
	case err != nil:
		a.Err = err
	case mutant.On("a write that ran in a cut counts as saved"):
		a.Result, a.Saved = run.Result, call.SavedYes
	default:
		a.Result, a.Saved = run.Result, call.SavedLocal
	}
	return true
}

// mayLoseStamp reports whether the owner may have taken a key's stamp back since it last confirmed the copy. A write that has lost to it could then still run.
func (r *replica) mayLoseStamp(request *state.Request, key string) bool {
	k := r.keeper
	latest, _ := request.Date()
	if r.proved.valid {
		latest = k.invoker.LatestID() - (k.Now() - r.proved.at).Milliseconds()
	}
	return k.Time.Generation() > 0 && state.StampIsFarAhead(r, key, latest) && !mutant.On("a site settles a write by a stamp that is far ahead")
}

func (r *replica) takesWritesOf(functionVersion uint64) bool {
	if s := r.keeper.sheets[r.group]; s != nil && (s.sealed() || s != r.shownSheet() || s.FunctionVersion != functionVersion) {
		return false
	}
	empty := state.Sheet{SheetMark: state.SheetMark{SheetName: state.SheetName{Born: r.Header.Born, Seq: r.Header.Position.Seq}}, FunctionVersion: functionVersion}
	return r.Header.TakesWritesOf(functionVersion) && empty.Fits(&r.Header, r)
}

// addToSheet reports false if there is no room. A given-up write that has won nothing still counts, so that its ID is handed in.
func (r *replica) addToSheet(id state.RequestID, digest uint64, job *invoke.Job, run *function.Outcome, wins bool) bool {
	var w *state.SheetWrite
	if wins {
		w = &state.SheetWrite{ID: id, Digest: digest, Cause: state.Cause{Method: job.Method, Caller: job.Caller}, Result: run.Result, Effect: run.Effects[0]}
		if !r.hasRoomFor(w) || w.MaySoonBeFloored(r.keeper.Time.Now().UnixMilli()) {
			return false
		}
	}
	if w == nil && mutant.On("a sheet omits an ID that it settled as stale") {
		return true
	}
	s := r.keeper.sheets[r.group]
	if s == nil {
		s = r.beginSheet(job.Version)
	}
	s.answer(id, job.Method, job.Caller)
	if w != nil {
		s.take(w)
	}
	s.storeHead()
	r.keeper.LocalWrites++
	return true
}

func (r *replica) hasRoomFor(w *state.SheetWrite) bool {
	k, held, growth := r.keeper, 0, w.Bytes()
	if s := k.sheets[r.group]; s != nil {
		if i := s.find(w.Effect.Key); i >= 0 {
			growth -= s.Writes[i].Bytes()
		}
		held = s.bytes
	}
	header, _ := r.shown()
	if w.Cause.Caller.Kind == call.Player && w.Bytes() > maxPlayerBytes || w.Effect.Op == function.Put && header.Bytes+int64(growth) > call.MaxGroupBytes {
		return false
	}
	return growth <= 0 || held+growth <= maxSheetBytes && k.sheetBytes.Total()+growth <= k.roomFor(w.Cause.Caller, growth)
}

// roomFor is how full a caller may make the node's sheets. Those who hold much leave some room to the others.
func (k *Keeper) roomFor(caller call.Caller, growth int) int {
	switch {
	case k.bytesOf[caller]+growth <= k.Part(littleBytes):
		return k.limits.SheetBytes
	case caller.Kind == call.Player:
		return k.limits.SheetBytes / 2
	}
	return k.limits.SheetBytes * 3 / 4
}
