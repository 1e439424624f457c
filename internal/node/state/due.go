package state

import (
	"cmp"
	"encoding/binary"
	"slices"
	"strings"

	"tagalong/internal/wire"
)

// Timer is a call that a group has asked for.
type Timer struct {
	Name, Method string
	Argument     []byte
	At, Every    int64
	Skipped      int64 // ticks before At that its method has yet to be told of
	Failure      *Failure
	RetryAt      int64 // if it has failed
	Early        int64 // ticks that its method was told of by a clock that then went back. They are taken off later skipped ones
}

// Code implements wire.Value.
func (t *Timer) Code(c *wire.Coder) {
	wire.String(c, &t.Name)
	wire.String(c, &t.Method)
	wire.Bytes(c, &t.Argument)
	wire.Int(c, &t.At)
	wire.Int(c, &t.Every)
	if wire.More(c, t.Skipped != 0 || t.Failure != nil || t.Early != 0) {
		wire.Int(c, &t.Skipped)
		wire.Optional(c, &t.Failure)
		wire.Int(c, &t.RetryAt)
		if wire.More(c, t.Early != 0) {
			wire.Int(c, &t.Early)
		}
	}
}

// Due is when the timer is next to be called.
func (t *Timer) Due() int64 { return max(t.At, t.RetryAt) }

// SkippedBy is how many ticks, besides its own, a call at the given time stands for.
func (t *Timer) SkippedBy(now int64) int64 {
	if t.Every <= 0 {
		return 0
	}
	return max(t.Skipped+max(now-t.At, 0)/t.Every-t.Early, 0)
}

// endOfTime is thousands of years off. A function may name any time, and sums of those up to this one can't overflow.
const endOfTime = 1 << 48

// TimerNamed finds a timer.
func TimerNamed(keys Keys, name string) (t Timer, ok bool) {
	ok = load(keys, timerKeys+name, &t)
	return t, ok
}

func (d *Draft) setTimer(t Timer) {
	t.At, t.Every = min(max(t.At, 0), endOfTime), min(t.Every, endOfTime)
	old, existed := TimerNamed(d, t.Name)
	d.store(timerKeys+t.Name, wire.Encode(&t))
	if existed {
		d.unschedule(old.Due(), timerKeys+t.Name)
	}
	d.schedule(t.Due(), timerKeys+t.Name)
	if t.Failure != nil && old.Failure == nil {
		d.countFailed(1)
	} else if t.Failure == nil && old.Failure != nil {
		d.countFailed(-1)
	}
}

func (d *Draft) cancelTimer(name string) {
	t, existed := TimerNamed(d, name)
	if !existed {
		return
	}
	if t.Failure != nil {
		d.countFailed(-1)
	}
	d.remove(timerKeys + name)
	d.unschedule(t.Due(), timerKeys+name)
}

// Fire ends a timer, or sets a repeating one for its first period after now, and adds the ticks on the way to Skipped.
// The caller has taken from Skipped those that the timer's call was told of.
func (d *Draft) Fire(t Timer, now int64) {
	d.cancelTimer(t.Name)
	if t.Every > 0 {
		ticks := max((now-t.At)/t.Every, -t.Skipped, 0)
		t.At, t.Skipped, t.Failure, t.RetryAt = t.At+(ticks+1)*t.Every, t.Skipped+ticks, nil, 0
		both := min(t.Skipped, t.Early)
		t.Skipped, t.Early, d.Header.Time = t.Skipped-both, t.Early-both, max(d.Header.Time, t.At-t.Every)
		d.setTimer(t)
	}
}

func dueEntry(at int64, key string) string { return dueKeys + bigEndian(uint64(max(at, 1))) + key }

// schedule indexes a key under the time at which it is due. Earlier releases left entries behind, so each is checked when its time comes.
func (d *Draft) schedule(at int64, key string) {
	d.set(dueEntry(at, key), nil)
	d.Header.WakeBy(at)
}

// unschedule keeps the index, which a group's size doesn't count, no larger than the keys that it names.
func (d *Draft) unschedule(at int64, key string) {
	entry := dueEntry(at, key)
	if old, indexed := d.Get(entry); indexed {
		d.change(Change{Key: entry, Deleted: true}, old, true)
	}
}

// expiryBatch is how many entries of the index a group does at one wake.
const expiryBatch = 256

// Expire deletes some keys whose time has come, names the timers that are due, begins retries, and works out the next Wake.
func (d *Draft) Expire(now int64) (timers []string) {
	var entries []string
	var room partRoom
	behind := false
	d.Reach(now, now)
	d.Header.Wake, d.Header.Busy = 0, false
	d.Scan(dueKeys, after(dueKeys), func(entry, _ []byte) bool {
		at := int64(binary.BigEndian.Uint64(entry[len(dueKeys):]))
		if at > now || len(entries) == expiryBatch || !room.take(len(entry)) {
			d.Header.WakeBy(at)
			behind = at <= now
			return false
		}
		entries = append(entries, string(entry))
		return true
	})
	for _, entry := range entries {
		key := entry[len(dueKeys)+8:]
		if fallDue := kindOf(key).fallDue; fallDue != nil {
			d.delete(entry)
			fallDue(d, key, now)
			continue
		}
		name, isTimer := strings.CutPrefix(key, timerKeys)
		at, ok := d.dueAt(key, name, isTimer)
		if ok && at <= now && (isTimer || key == ledgerKey) {
			if isTimer {
				timers = append(timers, name)
			}
			d.Header.recheck(now) // the entry stays until the work is done
			continue
		}
		switch {
		case !ok:
		case at > now:
			d.schedule(at, key)
		default:
			ended := d.open(key)
			d.endCounter(&ended)
			d.remove(key)
			d.setTombstone(key, ended.stamp, true)
		}
		d.delete(entry)
	}
	if behind && len(timers) == 0 {
		timers = d.dueTimers(now, expiryBatch)
	}
	d.recheckMessages(now)
	return timers
}

// dueTimers finds the timers that are due without the index, where they may be seconds behind keys that no call sees any more.
// It gives them in their order, and so none if the group has too many to look at.
func (d *Draft) dueTimers(now int64, most int) (names []string) {
	var due []Timer
	var room partRoom
	d.Scan(timerKeys, after(timerKeys), func(_, value []byte) bool {
		if most--; most < 0 || !room.take(len(value)) {
			due = nil
			return false
		}
		var t Timer
		if wire.MustDecode(slices.Clone(value), &t); t.Due() <= now {
			due = append(due, t)
		}
		return true
	})
	slices.SortStableFunc(due, func(a, b Timer) int { return cmp.Compare(a.Due(), b.Due()) })
	for _, t := range due {
		names = append(names, t.Name)
	}
	return names
}

func (d *Draft) dueAt(key, name string, isTimer bool) (at int64, ok bool) {
	if isTimer {
		t, ok := TimerNamed(d, name)
		return t.Due(), ok
	}
	if key == ledgerKey {
		at = ledgerOf(d).TidyAt
		return at, at != 0
	}
	if stored, ok := d.Get(key); ok {
		at, _ = splitValue(stored)
	}
	return at, at != 0
}
