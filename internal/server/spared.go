package server

import (
	"maps"
	"slices"
	"time"

	"tagalong/internal/member"
	"tagalong/internal/server/pki"
)

// Spared lists the nodes whose certificates have outlasted a rotation.
func (l *life) Spared() []string { return slices.Sorted(maps.Keys(l.keys.get().Trust.Spared)) }

// watchSpared is apart from followTrust, since to ask nodes that are out is slow.
func (l *life) watchSpared() {
	for sleep(l.ctx, 2*time.Second) {
		if own := l.keys.get(); own.Authority != nil && len(own.Trust.Spared) > 0 && l.CatchUp(l.ctx) == nil {
			l.endSpared(own.Trust)
		}
	}
}

// endSpared has a regional end the old certificates of spared nodes that have renewed, or were removed.
func (l *life) endSpared(trust pki.Trust) {
	members, failure := l.members(l.ctx)
	if failure != nil {
		return
	}
	awaited := slices.DeleteFunc(slices.Collect(maps.Keys(trust.Spared)), func(name string) bool {
		return slices.ContainsFunc(members, func(m member.Member) bool { return m.Name == name && m.Standing == member.Removed })
	})
	if absent := l.notRenewed(l.ctx, awaited, trust.RefuseBelow); len(absent) < len(trust.Spared) {
		news := trust.Refusing(trust.RefuseBelow, absent)
		news.Serial = nextSerial(trust)
		l.keys.trust(news)
		l.loop.Do(l.network.DropRefused)
		l.noteTrustChanged()
	}
}
