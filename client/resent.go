package client

import (
	"slices"
	"strings"

	"tagalong/internal/call"
	"tagalong/internal/session"
)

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

// storedSession gives the session as a text. A token that was set aside is in it twice, once as a receipt, which an entry passes over.
func (g *group) storedSession() string {
	if g.resent == "" {
		return strings.TrimSuffix(g.session, ",")
	}
	marked := session.ReceiptMark + strings.ReplaceAll(g.resent, ",", ","+session.ReceiptMark)
	return joined(marked, strings.TrimSuffix(g.session, ","), g.resent)
}

// takeResent sets those tokens of a stored session aside again, unless the group has a session already. It gives the rest.
func (g *group) takeResent(tokens []string) string {
	var rest []string
	for _, token := range tokens {
		if g.session == "" && slices.Contains(tokens, session.ReceiptMark+token) {
			g.resent, g.guessesSite = joined(g.resent, token), true
		} else if demands(token) {
			rest = append(rest, token)
		}
	}
	return joined(rest...)
}

// guessSite has an entry that was behind tried the other way: without the tokens that were set aside, or with them.
func (g *group) guessSite(a *attempt) {
	switch {
	case !g.guessesSite || a.request.Session != g.sessionAt(a.link, g.session):
	case g.site == a.link:
		g.site = nil
	default:
		g.site = a.link
	}
}
