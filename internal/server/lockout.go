package server

import (
	"tagalong/internal/api"
	"tagalong/internal/member"
	"tagalong/internal/server/pki"
	"tagalong/internal/service"
)

const lockedOut = "its peers refuse this node's certificate: if it has missed a rotation, start it with a join token, such as a new one from `tagalong enrol`. If it was revoked, it needs a new name too"

// watchCertificate is for a node that has missed a rotation, perhaps with others that it still hears. With a join token it joins again.
// Otherwise it sends its clients away: unlike a cut this never heals, and it would hear of no token's end.
func (l *life) watchCertificate() {
	for wait := joinTimeout; sleep(l.ctx, wait); {
		refused, _ := api.Look(l.ctx, l.api, func(service.Node) bool { return l.network.WasRefused() })
		if l.noteLockout(refused); l.cfg.JoinToken == "" || len(l.cfg.Seeds) == 0 {
			continue
		}
		if alone, _ := api.Look(l.ctx, l.api, func(n service.Node) bool { return !l.counted || n.Status().Isolated }); !refused && !alone {
			wait = joinTimeout
		} else if wait = min(2*wait, longestJoinWait); l.joinAgain() {
			l.lockedOut.Store(false)
		}
	}
}

// onRefusal takes a regional's word at once, so that the node takes no local writes that it could never hand in.
func (l *life) onRefusal(by pki.Holder) {
	if by.Kind == member.Regional && l.cfg.Self.Kind == member.Edge {
		l.lockOut()
	}
}

func (l *life) lockOut() {
	if !l.lockedOut.Swap(true) {
		l.cfg.Log.Error(lockedOut)
		go api.HangUp(l.ports.clients)
	}
}

// noteLockout needs more than a refusal, which any one peer could make.
func (l *life) noteLockout(refused bool) {
	if !refused && !l.lockedOut.Load() {
		return
	}
	if l.CatchUp(l.ctx) != nil {
		l.lockOut()
	} else {
		l.lockedOut.Store(false)
	}
}
