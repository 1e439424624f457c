package copies

import (
	"slices"

	"tagalong/internal/function"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/state"
)

// view is the copy plus the pending log's writes up to a position.
type view struct {
	*state.Draft // nil when out of date
	through      uint64
}

// views are a site's two. Writes see all earlier ones. Reads, in a cut, see only those that some client has been told of: a reader
// who saw a write that never left this node would have to wait for the node wherever it went next.
type views struct{ latest, read view }

// pending gives the site's writes that its copy has yet to show.
func (r *replica) pending() []pendingWrite {
	if !r.site.open() {
		return nil
	}
	return r.site.pendingLog.writes
}

// last is the end of the site's stream, if it has one.
func (r *replica) last() state.StreamPosition {
	if !r.site.open() {
		return state.StreamPosition{}
	}
	return state.StreamPosition{Stream: r.site.pendingLog.Stream, At: r.site.pendingLog.last}
}

// viewFor gives the state that a call runs on, and how far into the site's stream that goes.
func (r *replica) viewFor(writes bool) (*state.Draft, state.StreamPosition) {
	if r.site.open() {
		r.site.pendingLog.followLeap()
	}
	v, shown := &r.latest, r.last()
	reads := !writes && r.site.open()
	if reads && !mutant.On("site shows an unsynced write") {
		v, shown.At = &r.read, r.readable()
	}
	if v.Draft == nil || v.through > shown.At {
		*v = view{Draft: state.NewDraft(r.Header, r)}
	}
	// An overwritten write would come back if the owner had run the later one first, as a repeat. Only local writes accept that.
	careful := reads && !r.savesLocally() && !mutant.On("a cut-off site shows one early write over another")
	if r.site.open() {
		for _, w := range r.site.pendingLog.after(v.through) {
			if w.Position > shown.At || careful && v.overwrittenBy(w.Effects) {
				shown.At = w.Position - 1
				break
			}
			v.Merge(&w.Write, 0)
		}
	}
	v.through = shown.At
	return v.Draft, shown
}

func (v *view) overwrittenBy(effects []function.Effect) bool {
	return slices.ContainsFunc(effects, func(e function.Effect) bool {
		return (e.Op == function.Put || e.Op == function.Delete) && v.Wrote(e.Key)
	})
}

// readable is the position up to which a read may see the site's writes.
func (r *replica) readable() uint64 {
	s := r.site
	if safe := r.safe(); safe < s.told && !r.savesLocally() && !mutant.On("site shows a write that can vanish") {
		return safe
	}
	return s.told
}

func (r *replica) holdsLateWrites() bool {
	writes := r.pending()
	return len(writes) > 0 && r.keeper.invoker.Crosses(r.group, &r.Header, r, &writes[0].Write)
}
