package function

import (
	"tagalong/guest/entry"
	"tagalong/guest/entry/query"
)

// Index narrows a Span to the entries that can matter to a query. The query gives the same answer, or error, for those as for all.
type Index interface {
	// Leaders is for query.Top. It also says how many of those to be skipped it has left out.
	Leaders(of Span, skip, limit int) (_ query.Scan, skipped int)
	// Neighbours is for query.Near.
	Neighbours(of Span, circle query.Circle, limit int) query.Scan
	// Rivals is for a Contender's Rank. It also says how many of the entries that it leaves out come before the contender.
	Rivals(of Span, contender query.Contender) (_ query.Scan, ahead int)
}

// Span is the keys under a prefix, as a call sees them now.
type Span struct {
	Prefix string
	// Entries is that of the State, with the call's own writes laid over it.
	Entries func(prefix, from string, visit func(key []byte, e entry.Entry) bool)
	// Written has those writes, under any prefix. A deleted key has nil for its bytes.
	Written map[string]entry.Entry
	// Exert is told of work that equals passing so many keys and bytes. It may pause the call, or end it by a panic.
	Exert func(keys, bytes int)
	// Size is set to that of the whole span by a Scan, and by an Index that spares one. A call's limit goes by it, so it must be exact.
	Size *Size
}

// Size measures some entries.
type Size struct{ Keys, KeyBytes, ValueBytes int }

// SizeOf measures one.
func SizeOf[K string | []byte](key K, e entry.Entry) Size { return Size{1, len(key), len(e.Bytes)} }

// Add takes in more entries, or with a sign of -1 takes them away.
func (s *Size) Add(more Size, sign int) {
	*s = Size{s.Keys + sign*more.Keys, s.KeyBytes + sign*more.KeyBytes, s.ValueBytes + sign*more.ValueBytes}
}

// Scan visits the whole span. It goes in steps, since Exert can't be called within the State.
func (s Span) Scan(visit func(key []byte, e entry.Entry) bool) {
	const stepKeys, stepBytes = 512, 16 << 10
	*s.Size = Size{}
	for from, more := "", true; more; {
		keys, bytes := 0, 0
		more = false
		s.Entries(s.Prefix, from, func(key []byte, e entry.Entry) bool {
			if more = keys == stepKeys || bytes >= stepBytes; more {
				from = string(key)
				return false
			}
			keys, bytes = keys+1, bytes+len(key)+len(e.Bytes)
			s.Size.Add(SizeOf(key, e), 1)
			return visit(key, e)
		})
		s.Exert(keys+len(s.Written), bytes)
	}
}

// NoIndex narrows nothing.
type NoIndex struct{}

// Leaders implements Index.
func (NoIndex) Leaders(of Span, _, _ int) (query.Scan, int) { return of.Scan, 0 }

// Neighbours implements Index.
func (NoIndex) Neighbours(of Span, _ query.Circle, _ int) query.Scan { return of.Scan }

// Rivals implements Index.
func (NoIndex) Rivals(of Span, _ query.Contender) (query.Scan, int) { return of.Scan, 0 }
