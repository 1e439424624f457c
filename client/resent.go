package client

import "tagalong/internal/call"

// setsAside keeps out of the session the token of a local write that another entry has saved, and reports whether it did.
// The player wasn't shown that answer, and its cut-off site lacks the state that the token names. Only other entries are sent it.
func (g *group) setsAside(a *attempt, reply *call.Reply) bool {
	if a.op.resend == nil || reply.Saved == SavedLocal || !g.tied || a.link == g.site {
		return false
	}
	if reply.Err == nil {
		g.resent = merge(g.resent, "", reply.Session)
	}
	return true
}

func (g *group) withResent(session string) string {
	if g.resent == "" {
		return session
	}
	return advance(session, "", g.resent)
}

// sessionAt gives what an attempt at an entry carries for a session.
func (g *group) sessionAt(l *link, session string) string {
	if l == g.site {
		return session
	}
	return g.withResent(session)
}

// takeInResent is for when the site is left, is back in touch, or has lost its disk.
func (g *group) takeInResent() {
	if g.unsaved != nil {
		for _, w := range g.unsaved.writes {
			w.session = g.withResent(w.session)
		}
	}
	g.session, g.resent = g.withResent(g.session), ""
}
