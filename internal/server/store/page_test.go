package store

import (
	"fmt"
	"testing"
)

// A write of many keys changes them in their order.
func BenchmarkPutsInOrder(b *testing.B) {
	var names [][]byte
	p := newPage(firstName, endOfNames, nil)
	for i := range 80 {
		names = append(names, fmt.Appendf(nil, "v%05d", i))
	}
	var entry []byte
	for i := 0; b.Loop(); i++ {
		name := names[i%len(names)]
		entry = appendEntry(entry[:0], name, []byte("0123456789"))
		p.put(name, entry)
	}
}
