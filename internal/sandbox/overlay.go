package sandbox

import (
	"slices"
	"strings"

	"tagalong/guest/entry"
	"tagalong/internal/function"
)

// overlay is a group's keys with one call's effects laid over them.
type overlay struct {
	base    function.State
	written changes
	read    bool // something of the base
}

// changes have no bytes for a key that was deleted.
type changes map[string]entry.Entry

func (o *overlay) get(key string) (entry.Entry, bool) {
	if e, ok := o.written[key]; ok {
		return e, e.Bytes != nil
	}
	o.read = true
	return o.base.Entry(key)
}

// scan is State.Entries over both layers.
func (o *overlay) scan(prefix, from string, visit func(key []byte, e entry.Entry) bool) {
	var own []string
	for key := range o.written {
		if key >= from && strings.HasPrefix(key, prefix) {
			own = append(own, key)
		}
	}
	slices.Sort(own)
	more := true
	visitOwn := func() {
		if e := o.written[own[0]]; e.Bytes != nil {
			more = visit([]byte(own[0]), e)
		}
		own = own[1:]
	}
	o.read = true
	o.base.Entries(prefix, from, func(key []byte, e entry.Entry) bool {
		for more && len(own) > 0 && own[0] < string(key) {
			visitOwn()
		}
		if _, hidden := o.written[string(key)]; more && !hidden {
			more = visit(key, e)
		}
		return more
	})
	for more && len(own) > 0 {
		visitOwn()
	}
}

func (noState) Entry(string) (entry.Entry, bool)                       { return entry.Entry{}, false }
func (noState) Entries(string, string, func([]byte, entry.Entry) bool) {}
