package server

import (
	"context"
	"encoding/json"
	"slices"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/server/pki"
)

// A root that has no quorum is mended by starting a lost regional empty, so a join can't always wait for the root.
// A change of Trust therefore succeeds only once most regionals have saved it, and any half of them then know of it.

const savingWait = 10 * time.Second

func regionalsAmong(members []member.Member) (names []string) {
	for _, m := range members {
		if m.Kind == member.Regional && m.Standing != member.Removed {
			names = append(names, m.Name)
		}
	}
	return names
}

// savedTrusts gives what some regionals have saved, once so many have answered and have a change; or nothing.
func (l *life) savedTrusts(ctx context.Context, regionals []string, needed int, change pki.Trust) (found []pki.Trust) {
	answers := make(chan *pki.Trust, len(regionals))
	for _, node := range regionals {
		go func() {
			var saved *pki.Trust
			if text, failure := l.ask(ctx, node, question{Trust: true}); failure != nil || json.Unmarshal(text, &saved) != nil {
				saved = nil
			}
			answers <- saved
		}()
	}
	for range regionals {
		if saved := <-answers; saved != nil && saved.Covers(change) {
			if found = append(found, *saved); len(found) == needed {
				return found
			}
		}
	}
	return nil
}

// awaitSaved waits until most regionals have saved a change that the root has taken.
func (l *life) awaitSaved(ctx context.Context, trust pki.Trust) *call.Error {
	members, failure := l.members(ctx)
	if failure != nil {
		return failure
	}
	ctx, cancel := context.WithTimeout(ctx, savingWait)
	defer cancel()
	regionals := regionalsAmong(members)
	for l.savedTrusts(ctx, regionals, len(regionals)/2+1, trust) == nil {
		if !sleep(ctx, 20*time.Millisecond) {
			return call.Errorf(call.NoQuorum, "the change is spreading, but most regionals have yet to save it")
		}
	}
	return nil
}

// groundsToJudge gives the members, and credentials with every change of Trust that has succeeded; or nil if it can't learn those.
// Without the root it judges only a member's return, since no other joiner could help.
func (l *life) groundsToJudge(joiner string) (*credentials, []member.Member) {
	unread := l.CatchUp(l.ctx)
	members, failure := l.members(l.ctx)
	own := *l.keys.get()
	switch {
	case failure != nil:
		return nil, nil
	case unread == nil:
		return &own, members
	case !slices.ContainsFunc(members, func(m member.Member) bool { return m.Name == joiner }):
		return nil, nil
	}
	regionals := regionalsAmong(members)
	half := l.savedTrusts(l.ctx, regionals, (len(regionals)+1)/2, pki.Trust{})
	if half == nil {
		return nil, nil
	}
	for _, saved := range half {
		own.Trust = own.Trust.Merge(saved)
	}
	return &own, members
}
