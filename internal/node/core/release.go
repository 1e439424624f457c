package core

import (
	"time"

	"tagalong/internal/member"
	"tagalong/internal/node/frames"
	"tagalong/internal/node/keyspace"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/state"
	"tagalong/internal/node/turn"
	"tagalong/internal/wire"
)

// A node is often out when it loses a voter, and then can't tell the voter from that of an idle group.
// So whoever owes it the news keeps that on disk until it has been heard.
const (
	releaseEvery   = time.Second
	releasesAtOnce = 512 // for each node
)

func releaseKey(node member.ID, group state.Group) []byte {
	return keyspace.Release.Numbered(uint64(node), string(group))
}

// Release tells the nodes that have lost their voters that the directory now holds the config.
func (t *Table) Release(group state.Group, config state.Config, nodes []member.ID) {
	message := &release{group, config}
	for _, node := range nodes {
		if owed := t.owed(node, group); owed == nil || state.Rank(owed.Config.Number) < state.Rank(config.Number) {
			t.Disk.Set(releaseKey(node, group), wire.Encode(message))
		}
		t.Links.Post(node, message, turn.Lazily)
	}
}

func (t *Table) owed(node member.ID, group state.Group) *release {
	value, ok := t.Disk.Get(releaseKey(node, group))
	if !ok {
		return nil
	}
	owed := new(release)
	wire.MustDecode(value, owed)
	return owed
}

func (t *Table) tickReleases() {
	now := t.Now()
	if now < t.releaseAt {
		return
	}
	t.releaseAt = now + releaseEvery
	for from := uint64(0); ; {
		var node uint64
		var owed []*release
		t.Disk.Scan(keyspace.Release.Numbered(from, ""), keyspace.Release.EndOfNumbers(), func(key, value []byte) bool {
			to, _ := keyspace.Split(key)
			if node != 0 && to != node {
				return false
			}
			node, owed = to, append(owed, new(release))
			wire.MustDecode(value, owed[len(owed)-1])
			return len(owed) < t.Part(releasesAtOnce) && t.Health.Up(member.ID(node))
		})
		if node == 0 {
			return
		}
		if from = node + 1; t.Health.Up(member.ID(node)) {
			t.Health.Probe(member.ID(node))
			for _, message := range owed {
				t.Links.Post(member.ID(node), message, turn.Lazily)
			}
		}
	}
}

func (t *Table) onRelease(from frames.Sender, m *release) {
	generation := m.Config.Generation()
	if r := t.Get(m.Group); r != nil && r.isHeirOf(&m.Config) {
		r.inherit(m.Config)
	} else if r := t.getSince(m.Group, generation); r != nil {
		r.Obey(m.Config)
	} else if !m.Config.Keeps(t.birthVoter(generation)) {
		t.bury(m.Group, generation) // a birth voter that was never used must not come into being now
	}
	t.Await(t.Unsynced(), func() { t.Links.Post(from.ID, &released{m.Group, m.Config.Number}, turn.Lazily) })
}

func (t *Table) onReleased(from frames.Sender, m *released) {
	if owed := t.owed(from.ID, m.Group); owed != nil && state.Rank(owed.Config.Number) <= state.Rank(m.Number) {
		t.Disk.Delete(releaseKey(from.ID, m.Group))
	}
}

// Obey deletes the voter if the directory's config shows that it is needless, and reports whether it did.
func (r *Replica) Obey(directory state.Config) bool {
	if r.isHeirOf(&directory) {
		r.inherit(directory)
		return false
	}
	if directory.Keeps(r.ID) || state.Rank(directory.Number) <= mutant.Zero("voter obeys an older directory entry", r.MintedUnder) {
		return false
	}
	r.drop(directory)
	return true
}
