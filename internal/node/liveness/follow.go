package liveness

import (
	"slices"
	"time"

	"tagalong/internal/member"
	"tagalong/internal/node/frames"
	"tagalong/internal/wire"
)

// Only a node's neighbours are warned when it falls silent. One that is far away, and waits on it for long, asks its watchers for a warning too.
const (
	followEvery = 5 * time.Second
	followLasts = 2*followEvery + 2*time.Second
)

type follow struct{ node member.ID }

func (*follow) Kind() wire.Kind      { return wire.Follow }
func (f *follow) Code(c *wire.Coder) { wire.Fixed32(c, &f.node) }

type following struct {
	followAt  time.Duration // when this node next asks for warnings about the peer
	followers []follower    // who have asked this node for them
}

type follower struct {
	id    member.ID
	until time.Duration
}

func (d *Detector) follow(id member.ID) {
	p := d.peer(id)
	if id == d.self || d.turns.Now() < p.followAt {
		return
	}
	p.followAt = d.turns.Now() + followEvery
	for _, watcher := range d.Geography.Watchers(id) {
		if watcher != d.self {
			d.links.Send(watcher, &follow{id})
		}
	}
}

func (d *Detector) onFollow(from frames.Sender, f *follow) {
	p, now := d.peer(f.node), d.turns.Now()
	p.followers = slices.DeleteFunc(p.followers, func(old follower) bool { return old.id == from.ID || old.until < now })
	if p.followers = append(p.followers, follower{from.ID, now + followLasts}); p.down {
		d.links.Send(from.ID, &suspect{node: p.id})
	}
}

func (d *Detector) warnFollowers(p *peer) {
	for _, f := range p.followers {
		if d.turns.Now() <= f.until {
			d.links.Send(f.id, &suspect{node: p.id})
		}
	}
}
