package server

import (
	"cmp"
	"encoding/binary"
	"encoding/json"
	"errors"
	"os"
	"sync/atomic"
	"time"

	"tagalong/internal/api"
	"tagalong/internal/member"
	"tagalong/internal/server/pki"
	"tagalong/internal/service"
)

// A node that is cut off hears of no ban, deploy or end of a token. So it lets callers in only for a while after it last found
// itself up to date. See journal/bugs/security/cut-off-node-takes-ended-tokens.md.
const (
	tokenLease       = 5 * time.Minute
	renewTokensAfter = time.Minute
)

// leases has when the last checks began which found that the node had missed nothing. A read of the root renews both.
type leases struct {
	trustDate atomic.Pointer[time.Time] // by a regional's word
	cityDate  atomic.Pointer[time.Time] // by that of most edges
}

func (l *leases) dates() []*atomic.Pointer[time.Time] {
	return []*atomic.Pointer[time.Time]{&l.trustDate, &l.cityDate}
}

// KnowsTokens reports whether the admin and servers, whose tokens never expire, may call.
func (l *leases) KnowsTokens() bool { return time.Since(*l.trustDate.Load()) < tokenLease }

// knowsPlayers takes the edges' word too, since an outage of all regionals must not stop the game.
func (l *leases) knowsPlayers() bool {
	return l.KnowsTokens() || time.Since(*l.cityDate.Load()) < tokenLease
}

func (l *life) keepLeases() {
	for wait := time.Duration(0); sleep(l.ctx, wait); {
		began, renewed := time.Now(), false
		due := func(date *atomic.Pointer[time.Time]) bool { return began.Sub(*date.Load()) > renewTokensAfter }
		if due(&l.trustDate) || due(&l.cityDate) {
			read := l.CatchUp(l.ctx) == nil
			for i, current := range []func() bool{l.regionalHasNoNews, func() bool { return l.api.EdgesHaveNoNews(l.ctx) }} {
				if date := l.dates()[i]; read || due(date) && current() {
					date.Store(&began)
					renewed = true
				}
			}
		}
		if renewed {
			now, _ := api.Look(l.ctx, l.api, func(n service.Node) time.Time { likely, _ := n.TimeByClocks(); return likely })
			l.saveLeases(now)
		}
		if wait = 2 * time.Second; !l.KnowsTokens() {
			wait /= 8
		}
	}
}

// regionalHasNoNews takes one regional's word if the root is out, which must not stop the game's servers.
// A regional takes its own, unless it is alone.
func (l *life) regionalHasNoNews() bool {
	if l.cfg.Self.Kind == member.Regional {
		status, failure := api.Look(l.ctx, l.api, service.Node.Status)
		return failure == nil && !status.Isolated
	}
	var theirs pki.Trust
	text, failure := l.askRegional(l.ctx, question{Trust: true})
	return failure == nil && json.Unmarshal(text, &theirs) == nil && l.keys.get().Trust.Covers(theirs)
}

// openLeases goes on with the last run's. They begin now at a first start, and have just ended if their age can't be told.
func (l *life) openLeases() {
	now := cmp.Or(l.uptime.now(), time.Now())
	saved, err := os.ReadFile(l.folder.leases())
	isNew := errors.Is(err, os.ErrNotExist)
	for i, date := range l.dates() {
		age := tokenLease
		if isNew {
			age = 0
		} else if len(saved) >= 8*(i+1) {
			if since := now.Sub(time.UnixMilli(int64(binary.BigEndian.Uint64(saved[8*i:])))); since > -renewTokensAfter {
				age = min(max(since, 0), 365*24*time.Hour)
			}
		}
		date.Store(new(time.Now().Add(-age)))
	}
	if isNew {
		l.saveLeases(now)
	}
}

// saveLeases needs no sync, and may fail: earlier dates only end them sooner.
func (l *life) saveLeases(now time.Time) {
	if now.IsZero() {
		return
	}
	var record []byte
	for _, date := range l.dates() {
		record = binary.BigEndian.AppendUint64(record, uint64(now.Add(-time.Since(*date.Load())).UnixMilli()))
	}
	_ = overwrite(l.folder.leases(), record)
}
