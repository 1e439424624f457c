package function

import (
	"tagalong/guest/entry"
	"tagalong/guest/entry/query"
)

// Index narrows a Span to the entries that can matter to a query. The query gives the same answer, or error, for those as for all.
type Index interface {
	// Leaders is for query.Top.
	Leaders(of Span, limit int) query.Scan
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
}

// Scan visits the whole span. It goes in steps, since Exert can't be called within the State.
func (s Span) Scan(visit func(key []byte, e entry.Entry) bool) {
	const stepKeys, stepBytes = 512, 16 << 10
	for from, more := "", true; more; {
		keys, bytes := 0, 0
		more = false
		s.Entries(s.Prefix, from, func(key []byte, e entry.Entry) bool {
			if more = keys == stepKeys || bytes >= stepBytes; more {
				from = string(key)
				return false
			}
			keys, bytes = keys+1, bytes+len(key)+len(e.Bytes)
			return visit(key, e)
		})
		s.Exert(keys+len(s.Written), bytes)
	}
}

// NoIndex narrows nothing.
type NoIndex struct{}

// Leaders implements Index.
func (NoIndex) Leaders(of Span, _ int) query.Scan { return of.Scan }

// Neighbours implements Index.
func (NoIndex) Neighbours(of Span, _ query.Circle, _ int) query.Scan { return of.Scan }

// Rivals implements Index.
func (NoIndex) Rivals(of Span, _ query.Contender) (query.Scan, int) { return of.Scan, 0 }
