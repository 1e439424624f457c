package api

import (
	"net/http"
	"strings"

	"tagalong/internal/call"
	"tagalong/internal/member"
)

// serveConsole sends an edge's visitor to a regional, since the page asks for the admin token, which a stolen edge would keep.
func (s *Server) serveConsole(x *exchange) *call.Error {
	if s.cfg.Self.Kind == member.Regional {
		return handOver(s.cfg.Console.ServeHTTP)(x)
	}
	c, err := s.catalog(catalogLasts)
	if err != nil {
		return err
	}
	for _, m := range c.members {
		if m.Kind == member.Regional && m.Standing != member.Removed && !s.isSilent(m.Name) {
			http.Redirect(x.w, x.Request, strings.TrimSuffix(m.URL, "/")+"/console/", http.StatusFound)
			return nil
		}
	}
	return call.Errorf(call.NoQuorum, "only regionals serve the console, and %s hears from none", s.cfg.Self.Name)
}
