package index

import (
	"fmt"
	"maps"
	"slices"

	"github.com/tidwall/btree"

	"tagalong/guest/entry"
	"tagalong/guest/entry/query"
	"tagalong/internal/env"
	"tagalong/internal/function"
	"tagalong/internal/node/state"
)

type disk struct {
	keys  *btree.Map[string, []byte]
	reads int
}

func (d *disk) Get(key []byte) ([]byte, bool) { d.reads++; return d.keys.Get(string(key)) }
func (d *disk) Set(key, value []byte)         { d.keys.Set(string(key), slices.Clone(value)) }
func (d *disk) Delete(key []byte)             { d.keys.Delete(string(key)) }
func (d *disk) Snapshot() env.Snapshot        { return &disk{keys: d.keys.Copy()} }
func (d *disk) Sync(func())                   {}
func (d *disk) Close()                        {}

func (d *disk) Scan(from, to []byte, visit func(key, value []byte) bool) {
	var lent []byte
	d.keys.Ascend(string(from), func(key string, value []byte) bool {
		d.reads, lent = d.reads+1, append(lent[:0], key...)
		return key < string(to) && visit(lent, value)
	})
}

func (d *disk) DeleteRange(from, to []byte) {
	d.Snapshot().Scan(from, to, func(key, _ []byte) bool { d.Delete(key); return true })
}

// rig plays a node.
type rig struct {
	*Keeper
	disk *disk
	now  int64
}

func newRig(leastKeys int, budget int64) *rig {
	d := &disk{keys: new(btree.Map[string, []byte])}
	return &rig{New(state.OpenStore(d), leastKeys, budget), d, 1000}
}

type stored struct {
	state.Keys
	slot state.Slot
}

func (s stored) InSlot() state.Slot { return s.slot }

type writes = map[string]entry.Entry

func draft(base state.Keys, all writes) *state.Draft {
	d := state.NewDraft(state.Header{}, base)
	for _, key := range slices.Sorted(maps.Keys(all)) {
		e, op := all[key], function.Put
		if e.Bytes == nil {
			op = function.Delete
		}
		d.Apply([]function.Effect{{Op: op, Key: key, Kind: e.Kind, Value: e.Bytes, At: e.Expires}}, 0)
	}
	return d
}

func (r *rig) write(slot state.Slot, all writes) {
	r.store.Apply(slot, draft(r.store.Keys(slot), all).Changes())
}

// run is a call.
type run struct {
	Reader
	own     writes
	size    function.Size // of the last query's span
	exerted int           // keys
	stopAt  int           // unless zero, it panics past so many
}

func (r *rig) within(slot state.Slot, pending writes) *run {
	return &run{Reader: r.Within(&state.Values{Keys: draft(stored{r.store.Keys(slot), slot}, pending), Now: r.now})}
}

func (r *rig) beside(slot state.Slot, pending writes) *run {
	return &run{Reader: r.Beside(&state.Values{Keys: draft(slot.In(r.disk.Snapshot()), pending), Now: r.now}, slot)}
}

func (c *run) span(prefix string) function.Span {
	seen := state.Values{Keys: draft(c.values.Keys, c.own), Now: c.values.Now}
	return function.Span{Prefix: prefix, Entries: seen.Entries, Written: c.own, Size: &c.size, Exert: func(keys, _ int) {
		if c.exerted += keys; c.stopAt != 0 && c.exerted > c.stopAt {
			panic(c)
		}
	}}
}

// question gives an answer or an error.
type question func(function.Index, *run) string

func either(page []byte, err error) string {
	if err != nil {
		return err.Error()
	}
	return string(page)
}

func top(prefix string, limit int) question { return topAfter(prefix, 0, limit) }

func topAfter(prefix string, skip, limit int) question {
	return func(x function.Index, c *run) string {
		leaders, skipped := x.Leaders(c.span(prefix), skip, limit)
		return either(query.Top(leaders, skip-skipped, limit))
	}
}

func near(prefix string, circle query.Circle, limit int) question {
	return func(x function.Index, c *run) string {
		return either(query.Near(x.Neighbours(c.span(prefix), circle, limit), circle, limit))
	}
}

func rank(prefix string, contender query.Contender) question {
	return func(x function.Index, c *run) string {
		rivals, ahead := x.Rivals(c.span(prefix), contender)
		place, err := contender.Rank(rivals)
		return either(fmt.Append(nil, ahead+place), err)
	}
}

func (c *run) ask(q question) string  { return q(&c.Reader, c) }
func (c *run) scan(q question) string { return q(function.NoIndex{}, c) }

// once asks in a call of its own, and says how many keys' worth of work that took.
func (r *rig) once(slot state.Slot, q question) (answer string, exerted int) {
	c := r.within(slot, nil)
	defer c.Close()
	answer = c.ask(q)
	return answer, c.exerted
}

func (r *rig) warm(slot state.Slot, q question) {
	for range scansFirst + 1 {
		r.once(slot, q)
	}
}

func position(lat, lon float64) entry.Entry {
	return entry.Entry{Bytes: fmt.Appendf(nil, `{"lat":%v,"lon":%v}`, lat, lon)}
}

func (*disk) Crowded() bool { return false }
