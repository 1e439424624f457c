package api

import (
	"math"
	"sync"

	"tagalong/internal/api/schema"
	"tagalong/internal/call"
)

const (
	// tinyAnswerBytes are no more than the refusal that would take their place.
	tinyAnswerBytes = 1 << 10
	// smallAnswerBytes may be on their way to any client, however full its share is, or the room for large answers.
	smallAnswerBytes = 32 << 10
	writeBytes       = 32 // what TLS adds to a write
)

// An overdraft lets a connection take so many bytes, until the budget holds a level, when there is no room for it otherwise.
type overdraft struct {
	bytes int
	level int64
}

// An outflow holds the memory of the answers that are on their way to one client. Room is taken before an answer is copied.
type outflow struct {
	mu        sync.Mutex
	payer     account
	reserved  int
	queued    int    // of those, not yet given to the connection
	waiting   int    // in the connection, for the kernel to take
	overdrawn [2]int // of each overdraft, since there last was room
}

// reserve takes room for an answer that can be refused or put off. Written must give it back.
func (o *outflow) reserve(payer account, n int) *call.Error {
	small := overdraft{smallAnswerBytes, payer.node.limit / 8 * 7}
	if n <= tinyAnswerBytes { // it leaves the rest to what can't wait
		return o.take(payer, n, small, overdraft{tinyAnswerBytes, math.MaxInt64})
	}
	return o.take(payer, n, small)
}

func (o *outflow) hasRoom(payer account, n int) bool {
	if o.reserve(payer, n) != nil {
		return false
	}
	o.written(n)
	return true
}

// insist takes room for what must be sent, and fails only if this very client has left much unread.
func (o *outflow) insist(payer account, n int) bool {
	most := playerSocketBytes // which its share has paid for
	if payer.player == nil {
		most = int(payer.node.limit / 8)
	}
	return o.take(payer, n, overdraft{most, payer.node.limit / 16 * 15}, overdraft{freeBufferBytes, math.MaxInt64}) == nil
}

func (o *outflow) take(payer account, n int, overdrafts ...overdraft) (err *call.Error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.reserved == 0 {
		o.payer, o.overdrawn = payer, [2]int{}
	}
	if int64(o.reserved) > o.payer.node.limit/4 { // only players have shares
		err = call.Errorf(call.Overloaded, "this connection has left %d MiB of answers unread", o.reserved>>20)
	} else if err = o.payer.takeAnswer(n); err == nil {
		o.overdrawn = [2]int{}
	}
	for i, d := range overdrafts {
		if err != nil && o.overdrawn[i]+n <= d.bytes && o.payer.overdraw(n, d.level) {
			o.overdrawn[i], err = o.overdrawn[i]+n, nil
		}
	}
	if err != nil {
		return err
	}
	o.reserved, o.queued = o.reserved+n, o.queued+n
	return nil
}

// written keeps of n reserved bytes only what the connection still holds.
func (o *outflow) written(n int) { o.change(-n, 0) }

// unsent is for eager.Options. It takes room for bytes that nobody has reserved, such as what TLS adds, or answers by itself.
func (o *outflow) unsent(bytes int64) {
	switch payer, unpaid := o.change(0, int(bytes)); {
	case bytes < 0 || unpaid <= 0:
	case o.insist(payer, unpaid):
		o.written(unpaid)
	default:
		go payer.conn.tcp.Abort()
	}
}

// change gives back what is spare, and says how many of the bytes that wait have no room.
func (o *outflow) change(queued, waiting int) (_ account, unpaid int) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.queued, o.waiting = o.queued+queued, o.waiting+waiting
	if spare := o.reserved - o.queued - o.waiting; spare > 0 {
		o.payer.give(spare)
		o.reserved -= spare
	}
	return o.payer, o.waiting - o.reserved
}

// fit reserves room for a response, or else gives a refusal in its place. Written must follow, with the bytes that it says.
func (o *outflow) fit(r response, payer account) (_ response, reserved int) {
	if len(r.body) <= kernelBytes {
		return r, 0
	}
	if err := o.reserve(payer, len(r.body)); err != nil {
		return problemResponse(schema.ProblemOf(call.Instead(err, r.maybeApplied))), 0
	}
	return r, len(r.body)
}
