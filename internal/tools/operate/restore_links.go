package operate

import (
	"context"
	"maps"
	"slices"
	"sync"

	"tagalong/client"
	"tagalong/internal/archives"
	"tagalong/internal/call"
)

// links is what message counts say of the dealings of other functions' groups, living or deleted.
// Either side of a pair shows a link, so one is hidden only if both have forgotten.
type links struct {
	ours func(call.Group) bool

	lock      sync.Mutex
	peers     map[call.Group][]call.Group
	forgotten map[call.Group]archives.Forgotten // by other functions' groups
	oursLack  archives.Forgotten                // by any of the backup's functions'
}

var anyPeer = archives.Forgotten{Senders: true, Receivers: true}

func either(a, b archives.Forgotten) archives.Forgotten {
	return archives.Forgotten{Senders: a.Senders || b.Senders, Receivers: a.Receivers || b.Receivers}
}

func (l *links) add(g call.Group, mail archives.Mail, forgotten archives.Forgotten) {
	l.lock.Lock()
	defer l.lock.Unlock()
	for peer, counts := range mail {
		// A sender keeps each letter until it hears that it has run, so until then a receiver that is turned back costs it nothing.
		if (!l.ours(g) || !l.ours(peer)) && !counts.Untaken {
			l.peers[g], l.peers[peer] = append(l.peers[g], peer), append(l.peers[peer], g)
		}
	}
	if l.ours(g) {
		l.oursLack = either(l.oursLack, forgotten)
	} else if forgotten != (archives.Forgotten{}) {
		l.forgotten[g] = forgotten
	}
}

// take adds the outcome of a group's export.
func (l *links) take(g call.Group, state []byte, err error) error {
	if err == nil && state == nil {
		return nil
	}
	var archive *archives.Archive
	if err == nil {
		archive, err = archives.Parse(state)
	}
	if err != nil {
		l.add(g, nil, anyPeer)
	} else {
		l.add(g, archive.Info().Mail, archive.Forgotten())
	}
	return err
}

// trace gives the groups that are linked to ours, by their distance, and those that may be.
func (l *links) trace(failed func(call.Group) bool) (rings [][]call.Group, inDoubt []call.Group) {
	seen, lacking := map[call.Group]bool{}, l.oursLack
	reach := func(groups []call.Group) (found []call.Group) {
		for _, g := range groups {
			if !l.ours(g) && !seen[g] {
				seen[g], lacking, found = true, either(lacking, l.forgotten[g]), append(found, g)
			}
		}
		return found
	}
	peersOf := func(chosen func(call.Group) bool, groups ...call.Group) (peers []call.Group) {
		for _, g := range groups {
			if chosen(g) {
				peers = append(peers, l.peers[g]...)
			}
		}
		return peers
	}
	all, every := slices.Collect(maps.Keys(l.peers)), func(call.Group) bool { return true }
	for ring := reach(peersOf(func(g call.Group) bool { return l.ours(g) && !failed(g) }, all...)); len(ring) > 0; ring = reach(peersOf(every, ring...)) {
		rings = append(rings, ring)
	}
	// A group that failed isn't turned back, so what it gave may be nowhere else.
	for next := peersOf(l.ours, all...); ; {
		for g, own := range l.forgotten {
			if own.Senders && lacking.Receivers || own.Receivers && lacking.Senders {
				next = append(next, g)
			}
		}
		found := reach(next)
		if len(found) == 0 {
			return rings, inDoubt
		}
		inDoubt, next = append(inDoubt, found...), peersOf(every, found...)
	}
}

// readLinks reads the other functions' groups and, if any of those leaves a doubt, the backup's functions' too.
func (r *restore) readLinks(ctx context.Context, living []call.Group) (*links, error) {
	l := &links{ours: r.ours, peers: map[call.Group][]call.Group{}, forgotten: map[call.Group]archives.Forgotten{}}
	if err := r.readCounts(ctx, l, living, false); err != nil || len(l.forgotten) == 0 {
		return l, err
	}
	return l, r.readCounts(ctx, l, living, true)
}

// readCounts reads the living groups and the deleted ones, of the backup's functions or of the others.
func (r *restore) readCounts(ctx context.Context, l *links, living []call.Group, ours bool) error {
	living = slices.DeleteFunc(slices.Clone(living), func(g call.Group) bool { return r.ours(g) != ours })
	functions, err := r.Functions(ctx)
	if err != nil {
		return err
	}
	read := func(ctx context.Context, _ *client.Admin, g call.Group) error {
		state, _, err := r.export(ctx, g, 0)
		return l.take(g, state, err)
	}
	return r.batch(ctx, func(ctx context.Context, start func(call.Group, step)) error {
		for _, f := range Latest(functions) {
			if r.ours(call.Group{Function: f.Name}) != ours {
				continue
			}
			err := r.eachListed(ctx, (*client.Admin).ListDeleted, f.Name, func(name string) error {
				start(call.Group{Function: f.Name, Name: name}, read)
				return ctx.Err()
			})
			if err != nil {
				return err
			}
		}
		exports := r.newBatches(ctx, r.regionals, bulkJob{
			request: (*client.Admin).BulkExport,
			begin: func() func(client.BulkItem) error {
				return func(item client.BulkItem) error {
					return r.note(ctx, item.Group, l.take(item.Group, item.Archive, nil))
				}
			},
			single: func(item client.BulkItem) { start(item.Group, read) },
		})
		for i := 0; i < len(living) && exports.add(client.BulkItem{Group: living[i]}) == nil; i++ {
		}
		return exports.finish()
	})
}
