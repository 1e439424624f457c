package frames

import "tagalong/internal/node/turn"

// undurable is the lanes' messages that wait for a sync (journal/decisions/outages/a-standbys-first-second.md).
type undurable struct {
	postings []posting
	encoded  []byte
	lookedAt turn.Mark
}

func (l *Links) postOnceDurable(o posting, message []byte) {
	if u := &l.undurable; o.after > l.turns.Synced() {
		u.postings, u.encoded = append(u.postings, o), append(u.encoded, message...)
		return
	}
	if o.untraced != nil {
		l.traceHeld(o)
	}
	l.post(l.peer(o.to), message, o.by)
}

// postDurable posts those whose sync has ended, and moves up the rest.
func (l *Links) postDurable() {
	u := &l.undurable
	if u.lookedAt == l.turns.Synced() {
		return
	}
	postings, rest := u.postings, u.encoded
	*u = undurable{postings[:0], emptied(rest), l.turns.Synced()}
	for _, o := range postings {
		l.postOnceDurable(o, rest[:o.bytes])
		rest = rest[o.bytes:]
	}
}
