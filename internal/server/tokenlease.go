package server

import (
	"encoding/json"
	"time"

	"tagalong/internal/api"
	"tagalong/internal/member"
	"tagalong/internal/server/pki"
	"tagalong/internal/service"
)

// The admin's and servers' tokens never expire, so a node takes their calls only for a while after it has started, or last found
// its Trust to be up to date. See journal/bugs/security/cut-off-node-takes-ended-tokens.md.
const (
	tokenLease       = 5 * time.Minute
	renewTokensAfter = time.Minute
)

// KnowsTokens reports whether the lease holds.
func (l *life) KnowsTokens() bool { return time.Since(*l.trustDate.Load()) < tokenLease }

func (l *life) keepTokenLease() {
	for sleep(l.ctx, 2*time.Second) {
		if began := time.Now(); began.Sub(*l.trustDate.Load()) > renewTokensAfter && l.trustIsCurrent() {
			l.trustDate.Store(&began)
		}
	}
}

// trustIsCurrent takes one regional's word if the root is out, which must not stop the game's servers.
// A regional takes its own, unless it is alone.
func (l *life) trustIsCurrent() bool {
	if l.CatchUp(l.ctx) == nil {
		return true
	}
	if l.cfg.Self.Kind == member.Regional {
		status, failure := api.Look(l.ctx, l.api, service.Node.Status)
		return failure == nil && !status.Isolated
	}
	var theirs pki.Trust
	text, failure := l.askRegional(l.ctx, question{Trust: true})
	return failure == nil && json.Unmarshal(text, &theirs) == nil && l.keys.get().Trust.Covers(theirs)
}
