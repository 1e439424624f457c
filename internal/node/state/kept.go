package state

import (
	"fmt"

	"tagalong/internal/node/mutant"
	"tagalong/internal/wire"
)

// A leftover write that can't be merged rightly is kept among the group's failures, until an operator retries or discards it,
// or its request commits by another way. Like request records, kept writes don't count in the group's size. See journal/decisions/bounded-and-causal/kept-writes.md.

// Kept is such a write.
type Kept struct {
	Stream uint64
	Nonce  uint32 // of the stream's: an archive may bring another cluster's streams
	Failure
	Write
}

// Code implements wire.Value.
func (k *Kept) Code(c *wire.Coder) {
	wire.Uint(c, &k.Stream)
	wire.Fixed32(c, &k.Nonce)
	k.Failure.Code(c)
	k.Write.Code(c)
}

func (k *Kept) key() string {
	return keptKeys + bigEndian(k.Stream) + bigEndian(uint64(k.Nonce)) + bigEndian(k.Position)
}

const keptName = "w%d-%08x-%d"

// Name is the write's ID for operators.
func (k *Kept) Name() string { return fmt.Sprintf(keptName, k.Stream, k.Nonce, k.Position) }

// KeptKey gives the key of the write that an operator names, or nothing if no write has such a name. Keys sort in the order of the writes.
func KeptKey(name string) string {
	var k Kept
	if _, err := fmt.Sscanf(name, keptName, &k.Stream, &k.Nonce, &k.Position); err != nil || k.Name() != name {
		return ""
	}
	return k.key()
}

// KeptNamed finds a kept write.
func KeptNamed(keys Keys, name string) (*Kept, bool) {
	k, key := new(Kept), KeptKey(name)
	return k, key != "" && load(keys, key, k)
}

func keptRequestKey(id RequestID, record *Record) string {
	return keptRequestKeys + string(id.beside(record.Digest, record.Player))
}

// Keep sets a stream's write aside, unless its request has been applied or is kept already. It gives the failure if it does.
func (d *Draft) Keep(stream, nonce uint64, w *Write, cause string, now int64) *Failure {
	request := keptRequestKey(w.ID, &w.Record)
	if _, known := d.Get(request); known || d.Repeats(w) || mutant.On("write that can't be merged is dropped") {
		return nil
	}
	if d.Header.Requests.expired(w.ID) {
		cause += "; the group no longer knows whether its request was applied by another way"
	}
	k := &Kept{stream, uint32(nonce), *(*Failure)(nil).again(cause, w.Record.FunctionVersion, now), *w}
	if k.HasCall() {
		k.Run.Argument, k.Run.shared, k.Run.Stops, k.Effects, k.Record.Result = w.Argument(), 0, nil, nil, nil
	}
	d.set(k.key(), wire.Encode(k))
	d.set(request, []byte(k.key()))
	d.countFailed(1)
	return &k.Failure
}

// KeepAgain notes that a retry has failed under a version.
func (d *Draft) KeepAgain(k *Kept, cause string, version uint64, now int64) *Failure {
	k.Failure = *k.again(cause, version, now)
	d.set(k.key(), wire.Encode(k))
	return &k.Failure
}

// Unkeep drops a kept write, if it is still there.
func (d *Draft) Unkeep(k *Kept) {
	if _, kept := d.Get(k.key()); kept {
		d.delete(k.key())
		d.delete(keptRequestKey(k.ID, &k.Record))
		d.countFailed(-1)
	}
}

// unkeepApplied follows a request's commit. Its record will be forgotten, and a later retry would then apply it twice.
func (d *Draft) unkeepApplied(id RequestID, record *Record) {
	if !d.Header.Failing || mutant.On("kept write outlives its request's commit") {
		return
	}
	if key, kept := d.Get(keptRequestKey(id, record)); kept {
		if k := new(Kept); load(d, string(key), k) {
			d.Unkeep(k)
		}
	}
}

// refusedDigest marks the record of a call that an operator has discarded, or an earlier release's merge refused. Any run that does count is recorded beside it.
func refusedDigest(digest uint64) uint64 { return ^digest }

// recordRefusal keeps a client's repeat from running a discarded write after its later ones.
func (d *Draft) recordRefusal(w *Write) {
	if _, taken := d.Recorded(w.ID); !taken && !d.Header.Requests.expired(w.ID) {
		d.Record(w.ID, Record{Digest: refusedDigest(w.Record.Digest), Player: w.Record.Player})
	}
}
