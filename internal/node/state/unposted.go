package state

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

// MarkPosted must commit before a batch leaves that has a marked message.
func (d *Draft) MarkPosted(batch []Attempt) {
	for _, a := range batch {
		if a.Unposted() {
			d.setUnposted(a.OutboxMessage.key(outboxKeys), false)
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
