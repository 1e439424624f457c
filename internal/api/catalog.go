package api

import (
	"context"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/member"
	"tagalong/internal/service"
)

// catalogLasts is how long a catalog is used outside turns before the node is asked again. A busy node never has to be.
const catalogLasts = 250 * time.Millisecond

// A catalog is an unchanging copy of what the node knows, for use outside its turns.
type catalog struct {
	version   uint64
	members   []member.Member
	manifests map[string]function.Manifest // of each function's current version
	// attendedBy has the reads by which functions keep attendance.
	attendedBy map[string]string
}

// learn runs at the start of each of the Server's turns.
func (s *Server) learn(n service.Node) {
	now := s.learnTime(n)
	if old := s.known.Load(); old == nil || old.version != n.CatalogVersion() {
		c := &catalog{version: n.CatalogVersion(), members: n.Members(), manifests: map[string]function.Manifest{}, attendedBy: map[string]string{}}
		for _, d := range n.Functions() {
			c.manifests[d.Name] = d.Manifest
		}
		for name, m := range c.manifests {
			if m.Attendance.Declared() {
				c.attendedBy[name] = m.Attendance.Watch
			}
		}
		s.learnRules(n)
		s.known.Store(c)
	}
	s.knownAt.Store(int64(now.Sub(s.started)))
}

// freshCatalog is catalog for those who can't wait for a turn, and so may get nil.
func (s *Server) freshCatalog(maxAge time.Duration) *catalog {
	if time.Since(s.started)-time.Duration(s.knownAt.Load()) < maxAge {
		return s.known.Load()
	}
	return nil
}

// catalog gives what the node knew at most maxAge ago.
func (s *Server) catalog(maxAge time.Duration) (*catalog, *call.Error) {
	if c := s.freshCatalog(maxAge); c != nil {
		return c, nil
	}
	ctx, cancel := context.WithTimeout(context.Background(), call.DefaultTimeout)
	defer cancel()
	c, err := Look(ctx, s, func(service.Node) *catalog { return s.known.Load() })
	if err != nil {
		err.MaybeApplied = false
	}
	return c, err
}
