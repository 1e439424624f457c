package lane

import (
	"time"

	"tagalong/internal/call"
	"tagalong/internal/node/copies"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/route"
	"tagalong/internal/node/turn"
)

const (
	// ownersLead is how long a site leaves it to the owner to tell a watcher of news that the site has too.
	ownersLead = 100 * time.Millisecond
	// lookingPace is how often a held read looks at a site that hears from its owner.
	lookingPace = 500 * time.Millisecond
)

// A heldRead waits at its group's owner. An owner knows only what has committed, and may be out of reach,
// so in a causal group this node's site answers in its place if it has more to show.
type heldRead struct {
	booking turn.Booking[*heldRead]
	room    route.Room
	call    route.Call
	first   *watcher
	began   time.Duration
	until   time.Duration // the end of its window
	done    func(a *route.Answer, bySite bool)

	several     bool          // watchers wait for it
	behindSince time.Duration // when the site was first seen to have news, or zero
	asking      bool          // the site has the read
	keyEnded    bool          // which is news at the same version
	lookedAt    time.Duration // for such a key
	askedAt     time.Duration // the site
}

func (h *heldRead) end(a *route.Answer, bySite bool) {
	if done := h.done; done != nil {
		h.done = nil
		h.booking.Leave()
		done(a, bySite)
	}
}

// isNews reports whether the site's answer at some version is worth giving.
func (h *heldRead) isNews(version uint64, now time.Duration) bool {
	return version > h.call.Watch.After || version == h.call.Watch.After && h.keyEnded || now >= h.until
}

// lookForEnds notes whether a key has ended that the watchers may still see. Nothing says when their last read ran, so a read looks
// as far back from its start as it has waited. An end between two reads is then shown soon, and the repeats of that news die away.
func (l *Lane) lookForEnds(h *heldRead, now time.Duration) {
	if now-max(h.began, h.lookedAt) >= ownersLead && !mutant.On("a site's watch overlooks the end of a key") {
		h.keyEnded, h.lookedAt = l.Copies.KeyEnded(h.call.Group, 2*(now-h.began)), now
	}
}

func (l *Lane) lookAtSite(h *heldRead) {
	now, cutOff := l.Now(), l.Copies.CutOff(h.call.Group)
	version, open := l.Copies.SiteVersion(h.call.Group)
	if open {
		l.lookForEnds(h, now)
	}
	// The time alone may change a result. An owner that is in reach sees to that.
	aged := h.call.Watch.Shown != "" && now-max(h.began, h.askedAt) >= time.Second && cutOff
	switch {
	case !open || h.asking || !aged && !h.isNews(version, now) || mutant.On("a watch waits for the owner alone"):
	case h.behindSince == 0 && !cutOff:
		h.behindSince = now
	case cutOff && now-h.began >= ownersLead || h.behindSince != 0 && now-h.behindSince >= ownersLead:
		h.asking, h.askedAt = true, now
		l.AddChore(h.call.Group.Public().Function, func() bool {
			if h.done != nil {
				l.askSite(h, l.Now())
			}
			return false
		})
	}
	next := min(now+lookingPace, h.until)
	if cutOff || h.behindSince != 0 || now >= h.until {
		next = now + ownersLead
	}
	l.audiences.causal.Book(&h.booking, h, next)
}

func (l *Lane) askSite(h *heldRead, now time.Duration) {
	c := h.call
	c.Watch.For, c.Timeout = 0, max(h.first.deadline-now, 1)
	decline := func() { h.asking, h.behindSince = false, 0 }
	l.Copies.Serve(&copies.Request{
		Call: &c, Latest: h.first.latest, Timeout: c.Timeout, Forward: func(call.Code) { decline() },
		Done: func(a *route.Answer) {
			differs := c.Watch.Shown != "" && a.Version == c.Watch.After && (call.DigestOf(a.Result) != c.Watch.Shown || h.several && !a.Shareable)
			if a.Err == nil && !differs && !h.isNews(a.Version, now) {
				decline()
				return
			}
			h.room.Abandon()
			h.end(a, true)
		},
	})
}
