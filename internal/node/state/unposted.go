package state

import "iter"

// A forgotten receiver can't say what it took, so a message may come back from one only if its sender knows that it never left.
// Recording that costs a write before the first attempt, so only messages to names that may be forgotten by then are marked.

// MarkUnposted marks the messages that the draft's runs have sent to such names, if they ask to come back.
func (d *Draft) MarkUnposted(spent func(Group) bool) {
	for _, key := range d.returnable {
		if spent(receiverIn([]byte(key))) {
			d.setUnposted(key, true)
		}
	}
}

// AwaitedRequests gives the keys of the HTTP requests that the draft's runs have made, and whose responses a method takes.
func (d *Draft) AwaitedRequests() iter.Seq[string] {
	return func(yield func(string) bool) {
		for _, key := range d.returnable {
			if receiverIn([]byte(key)).Endpoint() && !yield(key) {
				return
			}
		}
	}
}

// Key is that of the attempt's message.
func (a Attempt) Key() string { return a.OutboxMessage.key(outboxKeys) }

// MarkPosted must commit before a batch leaves that has a marked message.
func (d *Draft) MarkPosted(batch []Attempt) {
	for _, a := range batch {
		if a.Unposted() {
			d.setUnposted(a.Key(), false)
		}
	}
}

// Unposted reports whether the attempt's message is marked.
func (a Attempt) Unposted() bool { return a.OutboxMessage.Unposted }

func (d *Draft) setUnposted(key string, unposted bool) {
	if stored, ok := d.Get(key); ok {
		d.store(key, edited(stored, func(l *OutboxMessage) { l.Unposted = unposted }))
	}
}
