package query

import (
	"fmt"
	"strings"

	"tagalong/guest/entry"
)

// Contender is a counter whose place is sought, in one of Top's two orders.
type Contender struct {
	Key        string
	Count      int64
	LeastFirst bool
}

// NewContender checks that a key can be ranked under a prefix.
func NewContender(prefix, key string, e entry.Entry, leastFirst bool) (Contender, error) {
	if !strings.HasPrefix(key, prefix) {
		return Contender{}, fmt.Errorf("can't rank %.100q among the keys under %.100q: give the whole key, with its prefix", key, prefix)
	}
	n, err := e.Count()
	if err != nil {
		return Contender{}, uncountable(key, err)
	}
	return Contender{key, n, leastFirst}, nil
}

// Newcomer is a counter that needn't exist. With no key it comes before all its equals.
func Newcomer(prefix, key string, count int64, leastFirst bool) (Contender, error) {
	if key == "" {
		return Contender{Count: count, LeastFirst: leastFirst}, nil
	}
	return NewContender(prefix, key, entry.OfCount(count, 0), leastFirst)
}

// Trails reports whether another counter comes before this one.
func (c Contender) Trails(key []byte, n int64) bool {
	return rankOf(n, c.LeastFirst) < rankOf(c.Count, c.LeastFirst) || n == c.Count && string(key) < c.Key
}

// Rank gives its place among some counters, counting from 1.
func (c Contender) Rank(scan Scan) (int, error) {
	place := 1
	err := counts(scan, func(key []byte, n int64) {
		if c.Trails(key, n) {
			place++
		}
	})
	return place, err
}
