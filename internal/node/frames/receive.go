package frames

import (
	"slices"

	"tagalong/internal/member"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/turn"
	"tagalong/internal/wire"
)

// Receive handles a frame from an authenticated peer.
func (l *Links) Receive(from string, frame []byte) {
	var h header
	c := wire.Reading(frame)
	h.Code(&c)
	messages, ok := c.Rest()
	if !ok {
		l.turns.Log.Warn("ignoring a malformed frame", "peer", from)
		return
	}
	p := l.peer(member.IDOf(from))
	if p.name == "" {
		p.name = from
	}
	if p.name != from || p.id == l.Self {
		l.turns.Log.Error("two nodes have the same name or ID: rename one", "peer", from, "other", p.name)
		return
	}
	if l.stopped() {
		return
	}
	l.Frames++
	if p.run = h.run; h.doubled && h.onlyFor != l.turns.Run && !mutant.On("doubled frame reaches two runs") {
		l.enqueue(p, turn.Now) // which names this run
		return
	}
	skips := p.seen.skips(h.run, h.number)
	repeated := h.number > 0 && p.seen.repeated(h.run, h.number)
	if repeated && h.doubled {
		return
	}
	if p.pressed, p.strain = h.pressed, h.strain; h.short != slices.Contains(l.short, p.id) {
		if l.short = slices.DeleteFunc(slices.Clone(l.short), func(id member.ID) bool { return id == p.id }); h.short {
			l.short = append(l.short, p.id)
		}
	}
	sender := Sender{ID: p.id, Incarnation: h.incarnation, Run: h.run, Pass: h.pass, Synced: h.mark, Tag: h.tag, Version: h.version, Repeated: repeated}
	sender.Ahead = sender.Version > l.Version && !mutant.On("a node hears a version that it has yet to take on")
	l.gate.Sight(sender)
	l.watcher.HeardFrom(p.id, h.promise)
	if h.catalog > l.CatalogVersion {
		l.NewestCatalog = max(l.NewestCatalog, h.catalog)
		l.OnCatalog(p.id, h.catalog)
	}
	if l.OnGap != nil && skips {
		l.OnGap(p.id)
	}
	l.dispatch(sender, messages)
}

func (l *Links) dispatch(from Sender, messages []byte) {
	l.malformed(from.ID, l.Dispatch(from, messages))
}

// malformed logs the error of a message, and reports whether there is one.
func (l *Links) malformed(from member.ID, err error) bool {
	if err != nil {
		l.turns.Log.Warn("ignoring a malformed message", "peer", l.Name(from), "cause", err)
	}
	return err != nil
}
