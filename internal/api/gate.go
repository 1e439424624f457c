package api

import (
	"context"
	"net/http"
	"time"

	"tagalong/internal/call"
)

// A node's copy of the catalog and the credentials may be old, however well the node is: it may just have been started or resumed.
// So an operator's request first reads the root, and nothing is refused on the copy's word alone.

// readRoot lets a request go on only with all that the root held when it came, and only if its token and its barrier are good by that.
func (s *Server) readRoot(x *exchange) *call.Error {
	timeout, err := x.timeout()
	if err != nil {
		return err
	}
	wait, code := call.DefaultTimeout, call.NoQuorum
	if timeout > 0 {
		wait, code = timeout, call.Timeout
	}
	ctx, cancel := context.WithTimeout(x.Context(), wait)
	defer cancel()
	for unread := s.cfg.Host.CatchUp(ctx); unread != nil; unread = s.cfg.Host.CatchUp(ctx) {
		select { // the root may be changing its owner
		case <-time.After(catchUpSpacing):
			continue
		case <-ctx.Done():
		case <-s.alive.Done():
		}
		return call.Errorf(code, "the root is out of reach of %s, so nothing was changed: %v", s.cfg.Self.Name, unread)
	}
	if err := s.lapsed(&x.who.grant); err != nil {
		return err
	}
	return s.checkBarrier(x)
}

// unlessNews gives a check's refusal only if it still stands after a read of the root. It may block.
func (s *Server) unlessNews(ctx context.Context, check func() *call.Error) *call.Error {
	if check() == nil {
		return nil
	}
	unread := s.catchUp.Refresh(ctx, time.Now().Add(call.DefaultTimeout))
	err := check()
	if err != nil && unread != nil {
		return call.Errorf(call.NoQuorum, "%s, as far as %s knows; the root is out of reach", err.Detail, s.cfg.Self.Name)
	}
	return err
}

// checkOrigin refuses a page that the players' settings don't list.
func (s *Server) checkOrigin(r *http.Request) *call.Error {
	if len(r.Header["Origin"]) == 0 {
		return nil
	}
	return s.unlessNews(connOf(r).context(), func() *call.Error {
		if _, err := s.catalog(catalogLasts); err != nil {
			return err
		}
		if origin := r.Header.Get("Origin"); origin != "" && !s.rules().cors.OriginAllowed(r) {
			return call.Errorf(call.Forbidden, "origin %.200q is not among the players' origins", origin)
		}
		return nil
	})
}

// awaitOrigins learns enough to answer a page's request. A preflight is refused by an answer that lacks the leave.
func (s *Server) awaitOrigins(r *http.Request) *call.Error {
	_, err := s.catalog(catalogLasts)
	if err == nil && r.Method == http.MethodOptions {
		if err = s.checkOrigin(r); err != nil && err.Code == call.Forbidden {
			return nil
		}
	}
	return err
}
