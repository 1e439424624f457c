package groups

import (
	"slices"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/env"
	"tagalong/internal/function"
	"tagalong/internal/node/core"
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
	"tagalong/internal/version"
)

const (
	smallExportBytes = 32 << 10
	maxExports       = 256
	exportTimeout    = 40 * time.Second // for the next part to be asked for; a slow client may take 30 s over each
	exportLinger     = 2 * time.Second  // after the last part, whose answer may be lost
)

// export is a group frozen while its parts are fetched, so that its calls can go on.
type export struct {
	archive  state.Archive
	keys     state.Keys
	snapshot env.Snapshot
	until    time.Duration
	verification
}

type exports []*export

func (open *exports) expire(now time.Duration) {
	*open = slices.DeleteFunc(*open, func(e *export) bool {
		if now > e.until {
			e.snapshot.Close()
		}
		return now > e.until
	})
}

func (s *Server) export(g *group, c *route.Call, wanted *route.Exporting) {
	if s.lacksRoomForPart(g, c, wanted) {
		s.wait(g, c, forOtherExports)
		return
	}
	if wanted.After != nil {
		s.continueExport(g, c, wanted.After)
		return
	}
	tooLarge := func(bytes int64) bool {
		if wanted.MaxBytes > 0 && bytes > wanted.MaxBytes {
			s.Router.Answer(c, route.Refusal(call.TooLarge, "%q must be exported by itself", g.Group))
			return true
		}
		return false
	}
	if tooLarge(g.Header.SnapshotBytes()) {
		return
	}
	versions := s.Catalog.Versions(g.Group.Public().Function)
	if g.Header.Form() > uint64(len(versions)) {
		s.Catalog.Refresh(nil)
		s.Router.Answer(c, route.NotNow(call.Timeout, "the latest version of %q has yet to reach the group's node", g.Group.Public().Function))
		return
	}
	unheard, v := s.awaitLeftovers(g, c)
	if v == stop {
		return
	}
	archive := NewArchive(g.Group, &g.Header, g.Keys(), versions)
	archive.Unheard = unheard
	if self := s.Catalog.Member(s.Self); self != nil {
		archive.Home = state.HomeAt(self.Lat, self.Lon)
	}
	archive.LeaveOutSpent(&g.Header, g.Keys(), s.Time.Now().UnixMilli(), g.Age(), s.quietFor(g))
	part := archive.Part(g.Keys(), "")
	check := verification{want: g.Header.Checksum}
	if tooLarge(int64(state.Size(part.Keys))) || !s.verify(g, c, &check, g.Keys(), part) {
		return
	}
	if part.Next != "" {
		snapshot := s.Disk.Snapshot()
		if len(s.exports) >= maxExports || snapshot.Crowded() {
			snapshot.Close()
			s.Router.Answer(c, route.NotNow(call.Overloaded, "%s is exporting as many large groups as it may", s.Links.Name(s.Self)))
			return
		}
		archive.ID = s.Rand.Uint64()
		part.ID = archive.ID
		s.exports = append(s.exports, &export{archive, g.Slot.In(snapshot), snapshot, s.Now() + exportTimeout, check})
	}
	a := s.answer(g)
	a.Result = part.Bytes()
	size := len(a.Result)
	s.firstParts.Add(size)
	read := g.Read
	if c.Lazy && s.HasCallers() {
		read = g.ReadLazily
	}
	read(core.Linearizable, func(ok bool) {
		s.firstParts.Add(-size)
		s.settle(g, c, ok, a)
	})
}

// NewArchive begins the archive of a state. The versions are its function's, and include its writer.
func NewArchive(name state.Group, h *state.Header, keys state.Keys, versions []function.Deployment) state.Archive {
	a := state.NewArchive(h)
	a.Source, a.Born = name, h.Born
	a.Function, a.Lineage = name.Public().Function, state.LineageOf(h, keys)
	a.NameWriter(h, keys, versions)
	if len(versions) > 0 && versions[len(versions)-1].Manifest.Lifespan != 0 {
		_, a.Mortal = endSince(0, name, h, keys, versions)
		a.Lasting = !a.Mortal
	}
	return a
}

// quietFor is the least time since a group's last write, in milliseconds. A write with no date came before the upgrade, and counts as long ago.
func (s *Server) quietFor(g *group) int64 {
	if s.Links.Version() < version.Fifth || g.Group.System() {
		return 0
	}
	return s.Time.Now().UnixMilli() - (g.Header.WrittenAt + 1).UnixMilli()
}

// lacksRoomForPart is asked before one is built. What an entry reserves says nothing of the owner, which may be much smaller.
func (s *Server) lacksRoomForPart(g *group, c *route.Call, wanted *route.Exporting) bool {
	next := c.Entry
	if c.RelayedFrom(s.Self) {
		next = c.Via
	}
	return g.Header.SnapshotBytes() > smallExportBytes && (!s.Links.HasRoom(next) || wanted.After == nil && s.firstParts.Total() >= s.maxWaitingBytes)
}

func (s *Server) continueExport(g *group, c *route.Call, after *state.Span) {
	i := slices.IndexFunc(s.exports, func(e *export) bool { return e.archive.ID == after.ID })
	if i < 0 {
		s.Router.Answer(c, route.Refusal(call.Timeout, "the export of %q was broken off, by a change of owner or a long wait", g.Group))
		return
	}
	e, a := s.exports[i], s.answer(g)
	part := e.archive.Part(e.keys, after.Next)
	if !s.verify(g, c, &e.verification, e.keys, part) {
		return
	}
	if e.until = s.Now() + exportTimeout; part.Next == "" {
		e.until = s.Now() + exportLinger
	}
	a.Result = part.Bytes()
	s.Router.Answer(c, a)
}
