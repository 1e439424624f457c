package guest

import (
	"iter"
	"math"
	"math/rand/v2"
	"time"

	"tagalong/guest/entry"
	"tagalong/guest/internal/abi"
)

// Call is one run of a method on one group. It reads its own writes, which take effect all together or not at all.
// Passing a limit, or making an effect in a read, ends the call with an error that the handler can't intercept.
type Call struct {
	host abi.Host
	// These tell a scan which of the keys that it has read ahead may have changed.
	writes   int
	furthest string
}

// CallerKind says on whose authority a call runs.
type CallerKind int

// The kinds of caller.
const (
	Admin     CallerKind = iota
	Player               // ID is the subject of the player's token
	FromGroup            // a message; ID is its sender, as FUNCTION/GROUP
	FromTimer            // ID is the timer's name
)

// Caller is who makes a call, as the platform has verified.
type Caller struct {
	Kind CallerKind
	ID   string
}

// Argument is the body of the request.
func (c *Call) Argument() []byte { return c.host.Input(abi.Argument) }

// Function is the name under which the function is deployed.
func (c *Call) Function() string { return abi.Text(c.host.Input(abi.Function)) }

// Group is the group's name, without its function's.
func (c *Call) Group() string { return abi.Text(c.host.Input(abi.Group)) }

// Caller tells who makes the call.
func (c *Call) Caller() Caller {
	return Caller{CallerKind(c.host.CallerKind()), abi.Text(c.host.Input(abi.CallerID))}
}

// Now is the time at which the call began, to the millisecond.
func (c *Call) Now() time.Time { return time.UnixMilli(c.host.Now()).UTC() }

// Rand gives randomness that differs from call to call. It is fit for dice, not for keys.
func (c *Call) Rand() *rand.Rand { return rand.New(c.host) }

// Buffer gives an empty slice with room for so many bytes. A call's first few kilobytes cost far less than make's.
func (c *Call) Buffer(capacity int) []byte { return c.host.Room(capacity)[:0] }

// Join is + for strings, in a Buffer.
func (c *Call) Join(parts ...string) string {
	size := 0
	for _, part := range parts {
		size += len(part)
	}
	joined, at := c.host.Room(size), 0
	for _, part := range parts {
		at += copy(joined[at:], part)
	}
	return abi.Text(joined)
}

// Log writes a line to the function's log. So does printing.
func (c *Call) Log(line string) { c.host.Log(line) }

// Config gives the JSON that `tagalong config set` has given a name, as far as this node has heard.
func (c *Call) Config(name string) (json []byte, ok bool) { return c.host.Config(name) }

// Get reads a key. A counter's value is its count, in decimal.
func (c *Call) Get(key string) (value []byte, ok bool) { return c.host.Get(key) }

// Put stores a key for good.
func (c *Call) Put(key string, value []byte) { c.host.Put(c.changing(key), value) }

// PutFor stores a key that expires. No call sees it once its Now has reached the end.
func (c *Call) PutFor(key string, value []byte, lifetime time.Duration) {
	c.host.PutFor(c.changing(key), value, lifetime.Milliseconds())
}

// Delete removes a key.
func (c *Call) Delete(key string) { c.host.Delete(c.changing(key)) }

// Add changes a counter, and gives its new value. The key keeps its lifetime, if it has one.
// A value that is an integer in decimal is a counter too. Any other value ends the call, as does an overflow.
// So does a key among a causal group's LocalKeys.
func (c *Call) Add(key string, n int64) int64 { return c.host.Add(c.changing(key), n, 0) }

// AddFor is Add for a counter that expires. A counter with no lifetime gets this one, and later adds don't prolong it,
// so c.AddFor("hits", 1, time.Minute) counts each minute's calls afresh.
func (c *Call) AddFor(key string, n int64, lifetime time.Duration) int64 {
	return c.host.Add(c.changing(key), n, c.end(lifetime))
}

func (c *Call) changing(key string) string {
	if c.writes++; key > c.furthest {
		c.furthest = key
	}
	return key
}

// Count reads a counter. An absent one is zero, and a value that Add would refuse ends the call.
func (c *Call) Count(key string) int64 { return c.host.Count(key) }

// Counter decodes a counter's value, as Get or Scan gives it. It panics if the value is none. ScanCounts is surer, since it knows how a key was stored.
func Counter(value []byte) int64 {
	if n, ok := entry.Decimal(value); ok {
		return n
	}
	n, err := entry.Entry{Bytes: value}.Count()
	if err != nil {
		panic("guest.Counter: " + entry.ErrNoCounter.Error())
	}
	return n
}

// ScanCounts is Scan over counters. A value that Add would refuse ends the call.
func (c *Call) ScanCounts(prefix string) iter.Seq2[string, int64] {
	return func(yield func(string, int64) bool) {
		c.scan(abi.Host.ScanCounts, getCount, prefix, "", math.MaxInt, func(key string, count []byte) bool { return yield(key, entry.Binary(count)) })
	}
}

func getCount(host abi.Host, key string) (count []byte, ok bool) {
	if _, ok = host.Get(key); ok {
		count = entry.AppendBinary(nil, host.Count(key))
	}
	return count, ok
}

// Scan visits the keys that have a prefix, in byte order. It shows the call's changes and deletes, but may miss a key that is added meanwhile.
func (c *Call) Scan(prefix string) iter.Seq2[string, []byte] {
	return c.ScanFrom(prefix, "", math.MaxInt)
}

// ScanFrom is Scan over at most limit keys, none less than from. It costs what it visits.
func (c *Call) ScanFrom(prefix, from string, limit int) iter.Seq2[string, []byte] {
	return func(yield func(string, []byte) bool) { c.scan(abi.Host.Scan, abi.Host.Get, prefix, from, limit, yield) }
}

func (c *Call) scan(read func(abi.Host, string, string, int) abi.Page, reread func(abi.Host, string) ([]byte, bool),
	prefix, from string, left int, yield func(string, []byte) bool) {
	const maxPage = 256
	for left > 0 {
		page, writes := read(c.host, prefix, from, min(left, maxPage)), c.writes
		for rest := page[1:]; len(rest) > 0; {
			var value []byte
			if from, value, rest = abi.Pair(rest); c.writes != writes && from <= c.furthest {
				var exists bool
				if value, exists = reread(c.host, from); !exists {
					continue
				}
			}
			if left--; !yield(from, value) {
				return
			}
		}
		if page[0] == 0 {
			return
		}
		from = c.Join(from, "\x00")
	}
}

// Send has a write of another group called once this call has committed: exactly once, and in the order sent.
// There is no reply. A message whose method fails is kept and tried again, and after 30 s later ones may pass it.
// So to refuse one for good, succeed, and answer with another Send.
func (c *Call) Send(function, group, method string, argument []byte) {
	c.host.Send(function, group, method, argument)
}

// After sets a durable timer that calls one of this group's writes once. It replaces any timer of the same name.
// A timer whose method fails is kept and tried again.
func (c *Call) After(name string, delay time.Duration, method string, argument []byte) {
	c.host.SetTimer(name, method, argument, c.after(delay), 0)
}

// Every is After, repeated until the timer is cancelled.
func (c *Call) Every(name string, period time.Duration, method string, argument []byte) {
	c.host.SetTimer(name, method, argument, c.after(period), max(1, period.Milliseconds()))
}

// SkippedTicks is how many ticks of a repeating timer fell due, and were not called, since its last call. It is zero in other calls.
// A timer that is late, as after an outage, calls once. So work that is owed per tick is owed 1 + SkippedTicks times.
func (c *Call) SkippedTicks() int64 { return c.host.SkippedTicks() }

// CancelTimer removes a timer, if there is one.
func (c *Call) CancelTimer(name string) { c.host.CancelTimer(name) }

func (c *Call) after(delay time.Duration) int64 { return c.host.Now() + delay.Milliseconds() }

// end is never zero, which would mean no end.
func (c *Call) end(lifetime time.Duration) int64 { return max(1, c.after(lifetime)) }
