package state

import (
	"tagalong/internal/node/mutant"
	"tagalong/internal/version"
	"tagalong/internal/wire"
)

// Draft is a state plus changes that have not been made yet.
type Draft struct {
	Header Header
	Cause  Cause
	// KeepsSteps has a draft that does nothing but merge sites' writes list each in Steps.
	KeepsSteps bool
	Steps      []Step
	// Leapt, unless zero, is the version that Leap gave the state before the draft's writes.
	Leapt uint64
	// Retrying, unless nil, is for the owner to go on with once the draft has committed.
	Retrying *Retrying
	// Reached says that the draft depends on the Header's Time.
	Reached bool
	// Cluster is the version whose formats an owner's draft may use.
	Cluster version.Cluster
	// InBid says that the Header has the position of the draft's own write already.
	InBid bool
	// Lines, unless nil, are those of the owner's node.
	Lines Lines

	base      Keys
	began     uint64 // the base's Version
	changes   changeSet
	merging   uint64 // the stream whose write is being applied, or zero
	buried    int64  // bytes of the tombstones of keys that it has deleted
	applied   bool   // a run's effects
	revived   bool   // by an import, from which a life span counts
	wasMortal bool   // by the word of that import's archive

	returnable []string // the keys of the messages with a Reply that its runs have sent
}

// NewDraft starts from a state.
func NewDraft(header Header, base Keys) *Draft {
	return &Draft{Header: header, base: base, began: header.Version}
}

// Reset starts again from a state.
func (d *Draft) Reset(header *Header, base Keys) {
	d.Header, d.base, d.began, d.changes = *header, base, header.Version, changeSet{}
	d.Retrying, d.returnable, d.InBid, d.buried = nil, nil, false, 0
	d.Cause, d.Reached, d.KeepsSteps, d.Steps, d.Leapt, d.applied, d.revived = Cause{}, false, false, nil, 0, false, false
}

// Fork gives an independent draft with the same changes, over another reader of the same state.
func (d *Draft) Fork(base Keys) *Draft {
	return &Draft{Header: d.Header, base: base, began: d.began, changes: d.changes.clone()}
}

// Seq is the one that the draft's write will have.
func (d *Draft) Seq() uint64 {
	if d.InBid && !mutant.On("a bid's draft counts one write more") {
		return d.Header.Position.Seq
	}
	return d.Header.NextSeq()
}

// Changes lists the draft's changes. The list is valid until the next is made.
func (d *Draft) Changes() []Change { return d.changes.all() }

// Get implements Keys.
func (d *Draft) Get(key string) ([]byte, bool) {
	if ch, ok := d.changes.get(key); ok {
		return ch.Value, !ch.Deleted
	}
	return d.base.Get(key)
}

// Scan implements Keys.
func (d *Draft) Scan(from, to string, visit func(key, value []byte) bool) {
	own, pending := d.changes.from(from, false)
	if !pending || own.Key >= to {
		d.base.Scan(from, to, visit)
		return
	}
	d.merge(own, from, to, visit)
}

// merge is Scan from the draft's first change in the range.
func (d *Draft) merge(own Change, from, to string, visit func(key, value []byte) bool) {
	pending, going := true, true
	visitOwn := func() {
		if !own.Deleted {
			going = visit([]byte(own.Key), own.Value)
		}
		own, pending = d.changes.from(own.Key, true)
	}
	d.base.Scan(from, to, func(key, value []byte) bool {
		for going && pending && own.Key < string(key) {
			visitOwn()
		}
		if going && pending && own.Key == string(key) {
			visitOwn()
		} else if going {
			going = visit(key, value)
		}
		return going
	})
	for going && pending && own.Key < to {
		visitOwn()
	}
}

func (d *Draft) set(key string, value []byte) {
	old, existed := d.Get(key)
	d.change(Change{Key: key, Value: value}, old, existed)
}

func (d *Draft) delete(key string) {
	old, existed := d.Get(key)
	d.change(Change{Key: key, Deleted: true}, old, existed)
}

// change is set or delete for a caller that knows what the key holds, and so spares a read. It keeps the checksum, and the size of the records.
func (d *Draft) change(ch Change, old []byte, existed bool) {
	if existed {
		d.Header.Checksum.Remove(ch.Key, old)
	}
	if !ch.Deleted {
		d.Header.Checksum.Add(ch.Key, ch.Value)
	}
	if ch.Key >= namedKeys {
		d.Header.Requests.resize(len(old), len(ch.Value))
	}
	d.changes.put(ch)
}

// drop is delete for keys that a Scan has visited, and counted out of the checksum.
func (d *Draft) drop(key string) { d.changes.put(Change{Key: key, Deleted: true}) }

// load decodes the record under a key, if there is one. The record owns its bytes.
func load(keys Keys, key string, record wire.Value) bool {
	value, ok := keys.Get(key)
	if ok {
		wire.MustDecode(append([]byte(nil), value...), record)
	}
	return ok
}

// loadAll decodes the first records under a prefix.
func loadAll[T any, P wire.Pointer[T]](keys Keys, prefix string, limit int) (records []T) {
	keys.Scan(prefix, after(prefix), func(_, value []byte) bool {
		var record T
		wire.MustDecode(append([]byte(nil), value...), P(&record))
		records = append(records, record)
		return len(records) < limit
	})
	return records
}

// after gives the lowest key past all that have the prefix.
func after(prefix string) string {
	end := []byte(prefix)
	for end[len(end)-1] == 0xff {
		end = end[:len(end)-1]
	}
	end[len(end)-1]++
	return string(end)
}

func bigEndian(n uint64) string {
	return string([]byte{byte(n >> 56), byte(n >> 48), byte(n >> 40), byte(n >> 32), byte(n >> 24), byte(n >> 16), byte(n >> 8), byte(n)})
}
