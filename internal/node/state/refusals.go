package state

import (
	"tagalong/internal/node/mutant"
	"tagalong/internal/version"
	"tagalong/internal/wire"
)

// refusals are the writes of one stream that were kept while later ones were merged. Like an ending they stay for good,
// so that each session which has seen one is told, once.
type refusals []refusal

// refusal is the first position that one commit has kept.
type refusal struct{ seq, position uint64 }

func (r *refusals) Code(c *wire.Coder) {
	wire.Each(c, (*[]refusal)(r), func(c *wire.Coder, one *refusal) {
		wire.Uint(c, &one.seq)
		wire.Uint(c, &one.position)
	})
}

func refusalsKey(stream uint64) string { return refusalKeys + bigEndian(stream) }

func (d *Draft) noteRefusal(at StreamPosition) {
	if d.Cluster < version.Third || mutant.On("a refused write's session isn't told") {
		return
	}
	var all refusals
	load(d, refusalsKey(at.Stream), &all)
	if seq := d.Header.Position.Seq + 1; len(all) == 0 || all[len(all)-1].seq != seq {
		all = append(all, refusal{seq, at.At})
		d.set(refusalsKey(at.Stream), wire.Encode(&all))
	}
}

// intactThrough gives the position up to which a stream can have all that a session at some Seq takes it to have.
// One that has passed a refusal's commit has been told of it, or never saw that write.
func intactThrough(keys Keys, stream, seq uint64) uint64 {
	if value, ok := keys.Get(refusalsKey(stream)); ok {
		var all refusals
		wire.MustDecode(value, &all)
		for _, r := range all {
			if r.seq > seq {
				return r.position - 1
			}
		}
	}
	return whole
}

// refusedDigest marks the record of a call that a merge has refused, or an operator discarded. Any run that does count is recorded beside it.
func refusedDigest(digest uint64) uint64 { return ^digest }

// recordRefusal keeps a client's resend from running a kept write after its later ones. Only an operator's retry passes it.
func (d *Draft) recordRefusal(w *Write) {
	if _, taken := d.Recorded(w.ID); !taken && !d.Header.Requests.expired(w.ID) && d.Cluster >= version.Third && !mutant.On("a resend runs a refused write") {
		d.Record(w.ID, Record{Digest: refusedDigest(w.Record.Digest), Player: w.Record.Player})
	}
}
