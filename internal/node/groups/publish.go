package groups

import (
	"math"

	"tagalong/internal/call"
	"tagalong/internal/node/core"
	"tagalong/internal/node/directory"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/state"
)

// publishSoon sees to it that the directory hears what it has yet to of a group.
func (s *Server) publishSoon(g *group) {
	if _, owed := s.unpublished(g); owed {
		s.publications.Add(g.Group, 0)
	}
}

// unpublished gives what to tell the directory next. A deleted group's end may have to wait for long, so a new config goes first.
func (s *Server) unpublished(g *group) (header state.Header, owed bool) {
	header = g.Header
	newConfig := !header.Settled() && !header.Config.Joint()
	if newConfig && !mutant.On("a deleted group's new voters stay unlisted") {
		header.Deleted = false
	}
	return header, (newConfig || header.Deleted) && (!header.Deleted || !s.shedsCounts(g) && !s.feeder.HoldsUp(g.Replica))
}

func (s *Server) publishInTurn(name state.Group, _ int, end func(over bool)) {
	if r := s.Table.Get(name); r == nil || !r.Owns() {
		end(true)
	} else if header, owed := s.unpublished(s.group(r)); owed {
		s.publishHeader(s.group(r), header, false, end)
	} else {
		end(true)
	}
}

// publish tells the directory at once of a committed config, or of a deleted group's end, and then releases the voters that it leaves out.
func (s *Server) publish(g *group, done func(ok bool)) { s.publishHeader(g, g.Header, true, done) }

func (s *Server) publishHeader(g *group, header state.Header, awaited bool, done func(ok bool)) {
	entry, remains := directory.EntryOf(&header), state.Remains(&header, g.Keys())
	g.Pins++
	finish := func(ok bool) {
		g.Pins--
		done(ok)
	}
	s.whenPublishable(g, header.Deleted, func(ok bool) {
		if !ok {
			finish(false)
			return
		}
		consult := s.Router.ConsultLazily
		if header.Deleted && awaited { // by an operator
			consult = s.Router.Consult
		}
		consult(directory.Publish, &directory.Request{Group: g.Group, Entry: entry, Remains: remains}, 0, func(stored *directory.Entry, _ *call.Error) {
			superseded := stored != nil && stored.Config.Generation() > entry.Config.Generation()
			if superseded && !g.Header.Deleted && !mutant.On("a later generation's entry counts as a publication") { // it was recovered without these voters
				if !g.Dropped() {
					g.Obey(stored.Config)
				}
				finish(false)
				return
			}
			listed := stored != nil && stored.Born == entry.Born
			// The directory had taken this generation's end before it began the next.
			listed = listed || superseded && g.Header.Deleted
			if stored != nil && !listed && stored.Config.Generation() == entry.Config.Generation() {
				s.Log.Error("the directory has another group of this name", "group", g.Group)
			}
			if finish(listed); listed {
				s.published(g, &header, &entry)
			}
		})
	})
}

// shedsCounts reports whether a deleted group has yet to forget counts that are too many for the directory, and sees to that.
// The fourth release deleted such groups.
func (s *Server) shedsCounts(g *group) bool {
	if state.RemainsFit(g.Keys()) {
		return false
	}
	if g.obstacle(tidyCounts) == nil && g.QuorumInReach() {
		s.beginShedding(g)
		s.outbox.Tidy(&g.outbox)
	}
	return state.TidyIsDue(g.Keys(), math.MaxInt64)
}

// beginShedding is for a group whose counts stand in the way of its end.
func (s *Server) beginShedding(g *group) {
	d, why := g.begin(tidyCounts)
	if why != nil || !g.QuorumInReach() {
		return
	}
	if planned := d.ShedCounts(s.Time.Now().UnixMilli()); planned {
		s.write(g, d, nil)
	}
}

// whenPublishable is whenCommitted, but a deleted group's changes must also have reached its feed, since its voters then go.
func (s *Server) whenPublishable(g *group, deleted bool, done func(ok bool)) {
	s.whenCommitted(g, mutant.On("publish an uncommitted config"), func(ok bool) {
		if ok && deleted {
			s.feeder.Drain(g.Replica, done)
		} else {
			done(ok)
		}
	})
}

// whenCommitted tells done once the group's present state has committed, or may not. Only a mutant is hasty.
func (s *Server) whenCommitted(g *group, hasty bool, done func(ok bool)) {
	if hasty {
		s.Later(func() { done(true) })
	} else {
		g.Read(core.Committed, done)
	}
}

func (s *Server) published(g *group, header *state.Header, entry *directory.Entry) {
	if header.Deleted {
		s.Table.Release(g.Group, entry.Config, append(state.Nodes(header.Config.Replicas()), header.Dropped()...))
		return
	}
	s.Table.Release(g.Group, entry.Config, header.Dropped())
	if !g.Owns() {
		return
	}
	if now := &g.Header; now.Config.Number == header.Config.Number && !now.Settled() {
		if now.Published == 0 && state.BornMinted(now.Born) {
			s.Router.Births++ // no entry could tell
		}
		s.Repairs.Published(g.Replica)
		d := g.admitted(changeHeader)
		d.Header.Published, d.Header.Former = now.Config.Number, nil
		s.write(g, d, nil)
	}
	s.publishSoon(g)
}
