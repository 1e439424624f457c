package copies

import (
	"tagalong/internal/node/keyspace"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/state"
	"tagalong/internal/wire"
)

// A site that is cut off can't be given a new stream, so it leaves a note by which its next run goes on with this one.
// While the note may be on the disk, the site tells nobody anything that a crash could take back: no write before its sync,
// nothing that its copy has Seen, and not that the stream has ended. See journal/restarted-cut-off-site-refuses-writes.md.

// resumable reports whether a run that began now might go on with the stream.
func (sp *spool) resumable() bool { return sp.noted || sp.keeper.Synced() < sp.unnoted }

// noteIfCutOff keeps the note for as long as the site needs it.
func (r *replica) noteIfCutOff() {
	if s := r.site; s != nil && s.spool != nil && len(s.holders) > 0 {
		s.spool.setNoted(r.ownerOutOfReach())
	}
}

func (sp *spool) setNoted(noted bool) {
	if sp.noted == noted {
		return
	}
	k, key := sp.keeper, keyspace.Resumable.Key(string(sp.Group))
	if sp.noted = noted; noted {
		k.Disk.Set(key, wire.Encode(&sp.streamID))
		k.DirtyLazily()
	} else {
		k.Disk.Delete(key)
		sp.unnoted = k.DirtyLazily()
	}
}

// resumeSites goes on with each stream that has a note, if the disk is known to hold all that its site has synced.
func (k *Keeper) resumeSites() {
	var noted []streamID
	k.Disk.Scan(keyspace.Resumable.Start(), keyspace.Resumable.End(), func(_, value []byte) bool {
		noted = append(noted, streamID{})
		wire.MustDecode(append([]byte(nil), value...), &noted[len(noted)-1])
		return true
	})
	for _, id := range noted {
		if r := k.copies[id.Group]; r == nil || !r.resumeSite(id) {
			k.Disk.Delete(keyspace.Resumable.Key(string(id.Group)))
		}
	}
}

func (r *replica) resumeSite(id streamID) (resumed bool) {
	k := r.keeper
	stream, open := state.StreamByID(r, id.Stream)
	if !open || stream.Nonce != id.Nonce || stream.Lineage != k.Guard.Lineage() && !mutant.On("site resumes from any disk") {
		return false
	}
	if r.site != nil { // which shows an earlier stream's writes, or this one's
		r.site.spool.site = nil
	}
	sp := k.spool(id)
	sp.site, sp.noted, sp.inherited = r, true, true
	sp.committed, sp.last = stream.Position, max(sp.last, stream.Position)
	sp.synced = sp.last
	r.site = newSite(id.Nonce, stream.Holders)
	r.site.spool, r.site.told = sp, sp.last
	r.markBusy()
	return true
}
