package rescue

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/env"
	"tagalong/internal/node/groups"
	"tagalong/internal/node/minted"
	"tagalong/internal/node/state"
)

var (
	errNoReplica = errors.New("no store has a sound replica of it")
	errNoQuorum  = errors.New("most of its replicas are in none of the stores, so it may lack writes that were saved before any of them")
	errImporting = errors.New("its latest replica is in the midst of an import")
	errNoCode    = errors.New("no store knows the version that has written it")
)

// Saved is one group. It may have both an archive and a flaw.
type Saved struct {
	call.Group
	Archive []byte // or its remains
	Deleted bool
	Flaw    error
}

// Export visits every group of the game's functions that a replica or the directory names, but for deleted ones that never had mail.
func (c *Cluster) Export(now time.Time, visit func(Saved) error) error {
	gone, flaws := c.sortOut()
	c.compareMail(gone, flaws)
	for _, name := range slices.Sorted(maps.Keys(gone)) {
		if err := visit(Saved{name.Public(), gone[name].remains, gone[name].remains != nil, flaws[name]}); err != nil {
			return err
		}
	}
	inStore := make([][]state.Group, len(c.stores))
	for name, g := range c.groups {
		if !name.System() {
			inStore[g.store] = append(inStore[g.store], name)
		}
	}
	for i, names := range inStore {
		if len(names) == 0 {
			continue
		}
		var failed error
		err := c.stores[i].Read(func(disk env.Reader) {
			for _, name := range slices.Sorted(slices.Values(names)) {
				if failed = visit(c.save(name, disk, flaws[name], now.UnixMilli())); failed != nil {
					return
				}
			}
		})
		if err != nil || failed != nil {
			return fmt.Errorf("%s: %w", c.stores[i].Name, errors.Join(err, failed))
		}
	}
	return nil
}

// absent is a group that the directory has, and that no replica stands for. It has remains if it is deleted.
type absent struct {
	remains []byte
	mail    state.Correspondence
}

// sortOut drops the replicas of deleted groups, which a node that was away may keep for long.
func (c *Cluster) sortOut() (gone map[state.Group]absent, flaws map[state.Group]error) {
	gone, flaws = map[state.Group]absent{}, map[state.Group]error{}
	for _, shard := range c.groups {
		for name, r := range shard.records {
			switch g := c.groups[name]; {
			case name.System():
			case r.Deleted() && (g == nil || g.header.Born == r.Born && g.header.Config.Generation() <= r.Config.Generation()):
				delete(c.groups, name)
				if remains, err := state.ParseArchive(r.Remains); err == nil {
					mail := remains.Correspondence()
					mail.Deleted = true
					gone[name] = absent{r.Remains, mail}
				}
			case g == nil:
				gone[name], flaws[name] = absent{}, errNoReplica
			}
		}
	}
	return gone, flaws
}

// compareMail finds the pairs of which one has a message that the other, being from an earlier moment, lacks.
func (c *Cluster) compareMail(gone map[state.Group]absent, flaws map[state.Group]error) {
	mailOf := func(name state.Group) state.Correspondence {
		if g := c.groups[name]; g != nil {
			return g.mail
		}
		return gone[name].mail
	}
	for _, name := range slices.Concat(slices.Collect(maps.Keys(c.groups)), slices.Collect(maps.Keys(gone))) {
		own := mailOf(name)
		for public, counts := range own.Mail {
			peer := state.GroupOf(public)
			theirs, lives := mailOf(peer), c.groups[peer] != nil
			if r, listed := c.record(peer); !lives && listed && r.Deleted() && gone[peer].remains == nil { // a waiting message mustn't create it again
				gone[peer] = absent{remains: (&state.Archive{Level: r.Level}).Bytes()}
			}
			if !lives && theirs.Mail == nil && (counts.Untaken || c.mayBeForgotten(peer)) || own.AgreesWith(name.Public(), public, theirs) {
				continue
			}
			flaws[name], flaws[peer] = cmp.Or(flaws[name], errMailDiffers(peer)), cmp.Or(flaws[peer], errMailDiffers(name))
		}
	}
}

// mayBeForgotten reports whether a name's life may have ended so long before the stores that nothing is left of it.
func (c *Cluster) mayBeForgotten(name state.Group) bool {
	birth, shaped := minted.Parse(name)
	return shaped && birth.Ends != 0 && time.Unix(birth.At, 0).Add(time.Hour).UnixMilli() < c.latest
}

func errMailDiffers(peer state.Group) error {
	return fmt.Errorf("it and %q are from different moments, and a message between them may be lost or doubled", peer)
}

func (c *Cluster) save(name state.Group, disk env.Reader, flaw error, now int64) Saved {
	g, versions := c.groups[name], c.Functions[name.Public().Function]
	d := state.NewDraft(g.header, g.slot.In(disk))
	switch {
	case d.Header.Deleted:
		remains := state.Remains(&d.Header, d)
		if remains == nil {
			remains = (&state.Archive{Level: d.Header.Level}).Bytes()
		}
		return Saved{name.Public(), remains, true, flaw}
	case d.Header.Importing:
		return Saved{Group: name.Public(), Flaw: errImporting}
	case uint64(len(versions)) < max(d.Header.Form(), 1):
		return Saved{Group: name.Public(), Flaw: errNoCode}
	case !g.whole():
		flaw = errNoQuorum
	}
	if flaw != nil {
		d.DoubtAllMessages(name, now)
	}
	archive := groups.NewArchive(name, &d.Header, d, versions)
	archive.Unheard, _ = state.UnheardHolder(d, c.NameOf, func(state.VoterID) bool { return false })
	return Saved{name.Public(), archive.Whole(d), false, cmp.Or(flaw, archive.Lack())}
}
