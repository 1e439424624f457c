package turn

import "slices"

// A Mailbox takes a lane's input from the hub. It needs no lock: a detached lane has what came before, and the rest waits for its next turn.
type Mailbox[T any] struct {
	lane            *Agenda
	incoming, taken []T
}

// Open gives the mailbox to a lane.
func (m *Mailbox[T]) Open(lane *Agenda) {
	m.lane, lane.mailboxes = lane, append(lane.mailboxes, m)
}

// Put is for the hub.
func (m *Mailbox[T]) Put(item T) {
	m.lane.hub.StirLane(m.lane.Lane)
	m.incoming = append(m.incoming, item)
}

// Take is for the lane. It lends the items, which the caller should clear.
func (m *Mailbox[T]) Take() (items []T) {
	if !m.lane.Detached() {
		m.handOver()
	}
	items, m.taken = m.taken, m.taken[:0]
	return items
}

func (m *Mailbox[T]) handOver() {
	if len(m.incoming) > 0 {
		m.incoming, m.taken = m.taken, m.incoming
	}
}

func (m *Mailbox[T]) waits() bool { return len(m.incoming) > 0 }

type mailbox interface {
	handOver()
	waits() bool
}

// HasMail reports whether any of a parked lane's mailboxes has.
func (a *Agenda) HasMail() bool { return slices.ContainsFunc(a.mailboxes, mailbox.waits) }

// Post is for the hub. It runs f within the lane's next turn.
func (a *Agenda) Post(f func()) { a.posted.Put(f) }

// PostTo is Post for one lane's work in another.
func (a *Agenda) PostTo(other *Agenda, f func()) { a.AtHub(func() { other.Post(f) }) }

// RunPosted begins a lane's turn.
func (a *Agenda) RunPosted() {
	posted := a.posted.Take()
	for _, f := range posted {
		f()
	}
	clear(posted)
}
