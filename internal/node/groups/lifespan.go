package groups

import (
	"cmp"
	"slices"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node/core"
	"tagalong/internal/node/minted"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
)

// A group whose function gives it a life span deletes itself once that is over, and it has no work left.
// Until then it looks again, ever more seldom. These are in milliseconds.
const leastReprieve, mostReprieve = 1000, 10 * 60_000

// unusedFor is how many milliseconds a minted name waits for its first write, beyond its life span.
const unusedFor = 2 * 3_600_000

// spans gives the versions of a group's function, unless the current one has no life span. They aren't known if a state's writer had later code than this node.
func (s *Server) spans(g *group, h *state.Header) (versions []function.Deployment, known bool) {
	versions = s.Catalog.Versions(g.Group.Public().Function)
	if uint64(len(versions)) < max(h.FunctionVersion, 1) {
		return nil, g.Group.System()
	}
	if versions[len(versions)-1].Manifest.Lifespan == 0 {
		return nil, true
	}
	return versions, true
}

// planEnd has a write wake its group at the end of its life span.
func (s *Server) planEnd(g *group, d *state.Draft) {
	versions, known := s.spans(g, &d.Header)
	if versions == nil && known || d.Header.Deleted {
		return
	}
	if known {
		s.noteLife(g, d, versions)
	}
	now := s.Time.Now().UnixMilli()
	end, mortal := s.endOf(g.Group, &d.Header, d, versions)
	switch {
	case !mortal:
	case end > now:
		d.Header.WakeBy(end)
	default:
		d.Header.WakeBy(now + min(max((now-cmp.Or(end, now))/4, leastReprieve), mostReprieve))
		if g.Header.Wake > now { // a reprieve that has begun, and that the feeder may have put off
			d.Header.WakeBy(g.Header.Wake)
		}
	}
}

// noteLife stores when a group's life began, and under which version it was last written.
func (s *Server) noteLife(g *group, d *state.Draft, versions []function.Deployment) {
	was, found := state.LifeOf(d)
	life, current := was, uint64(len(versions))
	if d.CountsAsWrite() {
		if life.Written <= current && function.LifespanSince(versions, lastWritten(life, &g.Header, versions)) == 0 {
			life.Began = 0
		}
		written := d.Header.FunctionVersion
		if imported, mortal := d.Revived(); imported && written != 0 {
			if written = writtenBeforeExport(versions, written, mortal); function.LifespanSince(versions, written) == 0 {
				return
			}
		} else if d.ByOperator() {
			written = current
		}
		life.Written = max(life.Written, written)
	} else if !found || g.running { // a slow write would have to run again if a key changed beside it
		return
	}
	if life.Began == 0 && s.Time.Known() { // or else it is dated at a wake, soon
		life.Began = s.Time.Now().UnixMilli()
	}
	if life != was || !found {
		d.SetLife(life)
	}
}

// writtenBeforeExport gives the earliest version under which an archive's group may last have been written. If its writer
// has a migration, that may be all that it ran. A group that is known to be mortal was written under a life span.
func writtenBeforeExport(versions []function.Deployment, writer uint64, mortal bool) uint64 {
	if !versions[writer-1].Migrates() || versions[writer-1].Manifest.Lifespan == 0 {
		return writer
	}
	for writer > 1 && (!mortal || versions[writer-2].Manifest.Lifespan != 0) {
		writer--
	}
	return writer
}

// lastWritten is a life's Written. If none was stored it is the header's writer, unless a migration may have set that,
// or the date may be that of a span which was taken away. Then every version counts, from the first with a life span.
func lastWritten(life state.Life, h *state.Header, versions []function.Deployment) uint64 {
	if life.Written != 0 {
		return life.Written
	}
	first := uint64(slices.IndexFunc(versions, func(d function.Deployment) bool { return d.Manifest.Lifespan != 0 }) + 1)
	if v := h.FunctionVersion; v > first && v <= uint64(len(versions)) && !versions[v-1].Migrates() && function.LifespanSince(versions, first) != 0 {
		return v
	}
	return first
}

// endOf gives the time at which a group's life span is over, or zero if that can't be told yet.
// A group that has never been written ends too if its name was minted under a life span. It would otherwise stay for good.
// No span counts from before the end of a restore, since no caller could reach the group until then.
func (s *Server) endOf(name state.Group, h *state.Header, keys state.Keys, versions []function.Deployment) (end int64, mortal bool) {
	_, reopened := s.Catalog.LastClosure(name.Public().Function)
	return endSince(mutant.Zero("a life span counts while its function is closed", reopened), name, h, keys, versions)
}

func endSince(reopened int64, name state.Group, h *state.Header, keys state.Keys, versions []function.Deployment) (end int64, mortal bool) {
	life, found := state.LifeOf(keys)
	if !found {
		if !h.NeverWritten() {
			return 0, false
		}
		birth, shaped := minted.Parse(name)
		if !shaped || birth.Ends == 0 {
			return 0, false
		}
		life = state.Life{Began: birth.At*1000 + unusedFor, Written: uint64(len(versions))}
	}
	if uint64(len(versions)) < max(life.Written, 1) || life.Began == 0 {
		return 0, true
	}
	span := function.LifespanSince(versions, lastWritten(life, h, versions))
	return max(life.Began, reopened) + span.Milliseconds(), span != 0
}

func (s *Server) isOverdue(g *group) bool {
	versions, _ := s.spans(g, &g.Header)
	if versions == nil || !s.Time.Known() {
		return false
	}
	if closed, _ := s.Catalog.LastClosure(g.Group.Public().Function); closed && !mutant.On("a group ends while its function is closed") {
		return false
	}
	end, mortal := s.endOf(g.Group, &g.Header, g.Keys(), versions)
	return mortal && end != 0 && end <= s.Time.Now().UnixMilli()
}

func (s *Server) mayEnd(g *group) bool { return s.isDone(g) && state.RemainsFit(g.Keys()) }

func (s *Server) isDone(g *group) bool {
	return s.isOverdue(g) && (!state.HasWork(&g.Header, g.Keys(), s.Time.Now().UnixMilli()) || mutant.On("a group ends with work left"))
}

// isAboutToEnd reports whether a group's end waits only for its messages to arrive, or for the root's word. A tick might send another message.
func (s *Server) isAboutToEnd(g *group) bool {
	return s.isOverdue(g) && (g.ending || state.HasMessages(g.Keys())) && !state.HasWorkBesidesMessages(&g.Header, g.Keys(), s.Time.Now().UnixMilli())
}

// endIfDue makes a call of it, since it may have to wait for a slow write.
// It reads the root first: a deploy that this node has missed may have lengthened the life span, and an end can't be undone.
func (s *Server) endIfDue(g *group) {
	if g.ending || g.Header.Deleted || !g.Owns() || !s.isDone(g) {
		return
	}
	if !state.RemainsFit(g.Keys()) {
		s.beginShedding(g)
		return
	}
	g.ending = true
	g.Pins++
	s.Catalog.Refresh(func(unread *call.Error) {
		s.soon(g, func(g *group) {
			g.Pins--
			if g.ending = mutant.Zero("a group ends by an old catalog", unread) == nil && g.Owns() && s.mayEnd(g); g.ending {
				s.Router.Send(&route.Call{Group: g.Group, Op: route.End, Lazy: true}, route.Options{MustExist: true}, func(*route.Answer) { g.ending = false })
			}
		})
	})
}

func (s *Server) end(g *group, c *route.Call) {
	if v := s.admit(g, c, changeKeys); v == stop {
		return
	}
	if !s.mayEnd(g) {
		s.Router.Answer(c, s.answer(g))
		return
	}
	s.markDeleted(g)
	s.publishSoon(g)
	s.replyAfterRead(g, c, core.Committed, route.Ended(c.Group))
}
