package turn

import "iter"

// A Link is an item's place in one List at a time. It lies within the item, so joining and leaving allocate nothing.
type Link[T any] struct {
	before, after *Link[T]
	item          T
}

// Listed reports whether the item is in a list.
func (k *Link[T]) Listed() bool { return k.after != nil }

// Leave takes the item out of its list, if it is in one.
func (k *Link[T]) Leave() {
	if k.Listed() {
		k.before.after, k.after.before = k.after, k.before
		*k = Link[T]{}
	}
}

// A List holds items in the order of their coming. It must not be copied once it has had one.
type List[T any] struct{ ends Link[T] }

// Empty reports whether there is no item.
func (l *List[T]) Empty() bool { return l.ends.after == nil || l.ends.after == &l.ends }

// Add moves an item to the end of the list.
func (l *List[T]) Add(k *Link[T], item T) {
	k.Leave()
	k.item = item
	l.append(k, k)
}

// take moves all of another list's items to the end.
func (l *List[T]) take(other *List[T]) {
	if !other.Empty() {
		l.append(other.ends.after, other.ends.before)
		other.ends = Link[T]{}
	}
}

func (l *List[T]) append(first, last *Link[T]) {
	if l.ends.after == nil {
		l.ends.before = &l.ends
	}
	first.before, last.after = l.ends.before, &l.ends
	l.ends.before.after = first
	l.ends.before = last
}

// All gives the items. Only the one that has just been given may leave meanwhile.
func (l *List[T]) All() iter.Seq[T] {
	return func(yield func(T) bool) {
		for k := l.ends.after; k != nil && k != &l.ends; {
			item := k.item
			if k = k.after; !yield(item) {
				return
			}
		}
	}
}
