package state

import (
	"slices"
	"strings"

	"github.com/tidwall/btree"
)

// changeSet is the last change of each key, in order of key. Most writes make two or three, which need no tree.
type changeSet struct {
	few  [4]Change
	n    int
	many *btree.Map[string, Change] // takes the place of few
}

func (s *changeSet) search(key string) (int, bool) {
	for i := range s.n {
		if order := strings.Compare(s.few[i].Key, key); order >= 0 {
			return i, order == 0
		}
	}
	return s.n, false
}

func (s *changeSet) get(key string) (Change, bool) {
	if s.many != nil {
		return s.many.Get(key)
	}
	if i, ok := s.search(key); ok {
		return s.few[i], true
	}
	return Change{}, false
}

func (s *changeSet) put(ch Change) {
	switch i, found := s.search(ch.Key); {
	case s.many != nil:
		s.many.Set(ch.Key, ch)
	case found:
		s.few[i] = ch
	case s.n < len(s.few):
		s.n = len(slices.Insert(s.few[:s.n], i, ch))
	default:
		many := new(btree.Map[string, Change])
		for _, ch := range append(s.few[:], ch) {
			many.Set(ch.Key, ch)
		}
		*s = changeSet{many: many}
	}
}

func (s *changeSet) all() []Change {
	if s.many != nil {
		return s.many.Values()
	}
	return s.few[:s.n:s.n]
}

func (s *changeSet) clone() changeSet {
	if s.many != nil {
		return changeSet{many: s.many.Copy()}
	}
	return *s
}

// from gives the first change whose key is no lower than the given one, or is higher if that is to be passed.
func (s *changeSet) from(key string, pass bool) (first Change, ok bool) {
	if s.many != nil {
		s.many.Ascend(key, func(_ string, ch Change) bool {
			first, ok = ch, !pass || ch.Key != key
			return !ok
		})
		return first, ok
	}
	i, found := s.search(key)
	if found && pass {
		i++
	}
	if i == s.n {
		return Change{}, false
	}
	return s.few[i], true
}
