package sim

import (
	"maps"
	"math"

	"tagalong/guest/entry"
	"tagalong/guest/entry/query"
	"tagalong/internal/function"
)

// checkIndex requires the node's index of a prefix to hold just what a scan finds.
func (c *Invocation) checkIndex(prefix string) {
	if c.Index == nil {
		return
	}
	list := func(scan query.Scan) map[string]string {
		found := map[string]string{}
		scan(func(key []byte, e entry.Entry) bool {
			found[string(key)] += string(e.Bytes) + string(entry.AppendBinary([]byte{byte(e.Kind)}, e.Expires))
			return true
		})
		return found
	}
	span := function.Span{Prefix: prefix, Entries: c.State.Entries, Exert: func(int, int) {}, Size: new(function.Size)}
	leaders, _ := c.Index.Leaders(span, 0, math.MaxInt32)
	if got, want := list(leaders), list(span.Scan); !maps.Equal(got, want) {
		c.World.Failf("the index of %q in %s has %q, and a scan gives %q", prefix, c.Group, got, want)
	}
}
