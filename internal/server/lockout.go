package server

import (
	"tagalong/internal/api"
	"tagalong/internal/service"
)

const lockedOut = "its peers refuse this node's certificate: if it has missed a rotation, start it with a join token, such as a new one from `tagalong enrol`"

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

// noteLockout needs more than a refusal, which any one peer could make.
func (l *life) noteLockout(refused bool) {
	if !refused && !l.lockedOut.Load() {
		return
	}
	if locked := l.CatchUp(l.ctx) != nil; !l.lockedOut.Swap(locked) && locked {
		l.cfg.Log.Error(lockedOut)
		api.HangUp(l.ports.clients)
	}
}
