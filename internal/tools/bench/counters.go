package bench

import (
	"bytes"
	"context"
	"fmt"
	"strconv"
	"strings"
	"sync/atomic"

	"github.com/google/uuid"

	"tagalong/client"
	"tagalong/internal/call"
)

const function = "kv"

// A shape describes a set of groups.
type shape struct {
	level        call.Level
	groups, keys int // keys are counters in each group
	padding      int // bytes of other data in each group
}

// counters are the groups of a shape, and all that callers have been told of them.
type counters struct {
	shape
	groupNames []call.Group
	adds, gets [][]byte // arguments, by key
	tallies    []tally  // by group, then key
	wrong      atomic.Pointer[error]
}

type tally struct {
	sent, acknowledged atomic.Int64 // writes
	highest, sum       atomic.Int64 // of the counts in any answers, and in those of writes
}

func newCounters(prefix string, s shape) *counters {
	c := &counters{shape: s, tallies: make([]tally, s.groups*s.keys)}
	for group := range s.groups {
		c.groupNames = append(c.groupNames, call.Group{Function: function, Name: prefix + strconv.Itoa(group)})
	}
	for key := range s.keys {
		c.adds, c.gets = append(c.adds, fmt.Appendf(nil, `{"key":"c%d","n":1}`, key)), append(c.gets, fmt.Appendf(nil, `{"key":"c%d"}`, key))
	}
	return c
}

// counters gives the groups of a shape. The first use makes them, and writes each counter once.
func (r *rig) counters(ctx context.Context, s shape) (*counters, error) {
	if c := r.made[s]; c != nil {
		return c, nil
	}
	c := newCounters(fmt.Sprintf("%ss%d-", r.prefix, len(r.made)), s)
	r.made[s] = c
	padding := []byte(`{"key":"padding","value":"` + strings.Repeat("x", s.padding) + `"}`)
	return c, r.each(ctx, len(c.tallies), func(send caller, i int) error {
		group := c.groupNames[i/s.keys]
		if s.level != call.Strict {
			if err := r.admin.Create(ctx, function, group.Name, s.level); err != nil {
				return err
			}
		}
		if s.padding > 0 && i%s.keys == 0 {
			if _, err := r.admin.Call(ctx, client.Request{Function: function, Group: group.Name, Method: "put", Argument: padding}); err != nil {
				return err
			}
		}
		return c.call(send, i, true)
	})
}

// call adds to a counter or reads it. An answer that breaks the level's promise is kept for verify.
func (c *counters) call(send caller, i int, write bool) error {
	least := c.begin(i, write)
	count, err := c.count(send(c.request(i, write)))
	if err == nil {
		c.check(i, write, least, count)
	}
	return err
}

// begin gives the least count that a call may be answered with.
func (c *counters) begin(i int, write bool) (least int64) {
	t := &c.tallies[i]
	least = t.highest.Load()
	if c.level == call.Causal || c.level == call.Bounded && !write {
		least = 0
	}
	if write {
		least++
		t.sent.Add(1)
	}
	return least
}

func (c *counters) check(i int, write bool, least, count int64) {
	t := &c.tallies[i]
	if most := t.sent.Load(); count < least || count > most {
		c.wrong.CompareAndSwap(nil, new(fmt.Errorf("wrong answer: %s counted %d, and only %d to %d are possible", c.groupNames[i/c.keys], count, least, most)))
	}
	for old := t.highest.Load(); count > old && !t.highest.CompareAndSwap(old, count); {
		old = t.highest.Load()
	}
	if write {
		t.acknowledged.Add(1)
		t.sum.Add(count)
	}
}

func (c *counters) request(i int, write bool) *call.Request {
	req := &call.Request{Group: c.groupNames[i/c.keys], Method: "count", Argument: c.gets[i%c.keys]}
	if write {
		req.Method, req.Argument, req.ID = "add", c.adds[i%c.keys], uuid.Must(uuid.NewV7()).String()
	}
	return req
}

func (c *counters) count(result []byte, err error) (int64, error) {
	if err != nil {
		return 0, err
	}
	count, err := strconv.ParseInt(string(bytes.TrimSuffix(bytes.TrimPrefix(result, []byte(`{"count":`)), []byte("}"))), 10, 64)
	if err != nil {
		c.wrong.CompareAndSwap(nil, new(fmt.Errorf("wrong answer: %q is no count", result)))
	}
	return count, err
}

// verify reads every counter back, and reports the first answer that was wrong.
func (c *counters) verify(ctx context.Context, r *rig) error {
	if wrong := c.wrong.Load(); wrong != nil {
		return *wrong
	}
	return r.each(ctx, len(c.tallies), func(send caller, i int) error {
		if c.level == call.Strict {
			return c.readBack(send, i)
		}
		return eventually(ctx, func() error { return c.readBack(send, i) })
	})
}

func (c *counters) readBack(send caller, i int) error {
	t := &c.tallies[i]
	count, err := c.count(send(c.request(i, false)))
	switch sent, acknowledged := t.sent.Load(), t.acknowledged.Load(); {
	case err != nil:
		return err
	case count < acknowledged || count > sent:
		return fmt.Errorf("wrong answer: %s counts %d after %d writes, %d of them acknowledged", c.groupNames[i/c.keys], count, sent, acknowledged)
	case c.level != call.Causal && sent == acknowledged && t.sum.Load() != count*(count+1)/2:
		return fmt.Errorf("wrong answer: two writes to %s gave the same count", c.groupNames[i/c.keys])
	}
	return nil
}
