package sandbox

import (
	"encoding/binary"
	"slices"
	"strings"

	"tagalong/internal/function"
)

// overlay is a group's keys with one call's effects laid over them.
type overlay struct {
	base    function.State
	written map[string][]byte // nil for a deleted key
}

func (o *overlay) get(key string) ([]byte, bool) {
	if value, ok := o.written[key]; ok {
		return value, value != nil
	}
	return o.base.Get(key)
}

// add gives the counter's new value, unless that would overflow.
func (o *overlay) add(key string, n int64) (sum int64, ok bool) {
	value, _ := o.get(key)
	old := function.Counter(value)
	if sum = old + n; (sum > old) != (n > 0) {
		return 0, false
	}
	o.written[key] = binary.LittleEndian.AppendUint64(nil, uint64(sum))
	return sum, true
}

// scan is State.Scan over both layers.
func (o *overlay) scan(prefix, from string, visit func(key, value []byte) bool) {
	var own []string
	for key := range o.written {
		if key >= from && strings.HasPrefix(key, prefix) {
			own = append(own, key)
		}
	}
	slices.Sort(own)
	more := true
	visitOwn := func() {
		if value := o.written[own[0]]; value != nil {
			more = visit([]byte(own[0]), value)
		}
		own = own[1:]
	}
	o.base.Scan(prefix, from, func(key, value []byte) bool {
		for more && len(own) > 0 && own[0] < string(key) {
			visitOwn()
		}
		if _, hidden := o.written[string(key)]; more && !hidden {
			more = visit(key, value)
		}
		return more
	})
	for more && len(own) > 0 {
		visitOwn()
	}
}
