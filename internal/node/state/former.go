package state

import (
	"bytes"
	"math"
	"slices"

	"tagalong/internal/call"
	"tagalong/internal/wire"
)

// migration is the record of one that some site may still hold writes from before. The values that it began with are kept beside it.
type migration struct {
	To, Seq uint64
	Age     int64
	Merges  uint64 // of late writes into those values
}

func (m *migration) Code(c *wire.Coder) {
	wire.Uint(c, &m.To)
	wire.Uint(c, &m.Seq)
	wire.Int(c, &m.Age)
	wire.Uint(c, &m.Merges)
}

func (m *migration) key() string    { return migrationKeys + bigEndian(m.To) }
func (m *migration) prefix() string { return formerKeys + bigEndian(m.To) }

// KeepFormer keeps a causal group's values as they are before it takes on a version of its function, for the Late writes of older ones.
// It does nothing unless a stream is open, which takes one that an earlier release has left.
func (d *Draft) KeepFormer(to uint64) {
	if d.Header.Level != call.Causal || to <= 1 || len(Streams(d)) == 0 {
		return
	}
	m := d.noteMigration(to)
	for _, ch := range under(d, valueKeys) {
		d.set(m.prefix()+ch.Key, ch.Value)
	}
}

func (d *Draft) noteMigration(to uint64) *migration {
	m := &migration{To: to, Seq: d.Header.Position.Seq, Age: d.Header.Requests.Age}
	d.dropFormer(m, func(int) bool { return true }) // an import can take a group through one migration twice
	d.set(m.key(), wire.Encode(m))
	return m
}

// ForgetFormer drops a write's worth of the former values that no kept write and no stream can need: each has begun, or has reported from, a later state.
func (d *Draft) ForgetFormer() {
	room := partRoom{}
	for _, m := range loadAll[migration](d, migrationKeys, math.MaxInt) {
		needed := slices.ContainsFunc(Streams(d), func(s Stream) bool { return s.ID <= m.Seq && s.Seen <= m.Age })
		if !needed && !keepsEffectsBefore(d, m.To) && d.dropFormer(&m, room.take) {
			d.delete(m.key())
		}
	}
}

// dropFormer deletes a migration's values for as long as their keys fit, and reports whether all did.
func (d *Draft) dropFormer(m *migration, fits func(bytes int) bool) (all bool) {
	var keys []string
	all = true
	d.Scan(m.prefix(), after(m.prefix()), func(key, _ []byte) bool {
		if all = fits(len(key)); all {
			keys = append(keys, string(key))
		}
		return all
	})
	for _, key := range keys {
		d.delete(key)
	}
	return all
}

// under copies the keys that have a prefix.
func under(keys Keys, prefix string) (found []Change) {
	keys.Scan(prefix, after(prefix), func(key, value []byte) bool {
		found = append(found, Change{Key: string(key), Value: bytes.Clone(value)})
		return true
	})
	return found
}
