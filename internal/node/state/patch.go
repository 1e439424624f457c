package state

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"

	"tagalong/guest/entry"
	"tagalong/internal/call"
	"tagalong/internal/service"
	"tagalong/internal/wire"
)

// Patch is all the values that an operator wants a group to have, and perhaps all its timers.
type Patch struct {
	IfVersion       uint64
	FunctionVersion uint64 // whose keys they are; zero for the group's own, unless they are Foreign
	Foreign         bool   // they are of code that the cluster never had, which is before every deploy. From version 7
	HasTimers       bool
	HasMigrations   bool
	Migrations      Steps    // that the keys have had
	Keys            []Change // in order
}

// Code implements wire.Value.
func (p *Patch) Code(c *wire.Coder) {
	wire.Uint(c, &p.IfVersion)
	wire.Uint(c, &p.FunctionVersion)
	if wire.Flags(c, &p.HasTimers, &p.Foreign, &p.HasMigrations); p.HasMigrations {
		p.Migrations.Code(c)
	}
	wire.Slice(c, &p.Keys)
}

// EncodePatch checks some contents, and gives their Patch.
func EncodePatch(c *service.Contents, ifVersion uint64) ([]byte, error) {
	if c.Keys == nil {
		return nil, errors.New(`it must give "keys": all that the group is to have`)
	}
	p := Patch{IfVersion: ifVersion, HasTimers: c.Timers != nil, HasMigrations: c.Migrations != nil, Migrations: c.Migrations}
	if c.FunctionVersion != nil {
		p.FunctionVersion, p.Foreign = *c.FunctionVersion, *c.FunctionVersion == 0
	}
	for _, k := range c.Keys {
		if k.Deleted {
			continue
		}
		e, err := parseKey(&k)
		if err != nil {
			return nil, fmt.Errorf("the key %.100q %w", k.Key, err)
		}
		p.Keys = append(p.Keys, Change{Key: valueKeys + string(k.Key), Value: item{Entry: e}.encode()})
	}
	for _, t := range c.Timers {
		if err := checkTimer(&t); err != nil {
			return nil, fmt.Errorf("the timer %.100q %w", t.Name, err)
		}
		timer := Timer{Name: string(t.Name), Method: t.Method, Argument: []byte(t.Argument), At: t.At.UnixMilli(), Every: t.EveryMs}
		p.Keys = append(p.Keys, Change{Key: timerKeys + timer.Name, Value: wire.Encode(&timer)})
	}
	slices.SortFunc(p.Keys, func(a, b Change) int { return strings.Compare(a.Key, b.Key) })
	for i := 1; i < len(p.Keys); i++ {
		if p.Keys[i].Key == p.Keys[i-1].Key {
			return nil, fmt.Errorf("it has %.100q twice", p.Keys[i].Key[1:])
		}
	}
	return wire.Encode(&p), nil
}

// checkTimer keeps to the limits that a function has.
func checkTimer(t *service.Timer) error {
	switch {
	case t.Name == "" || len(t.Name) > call.MaxNameBytes || !utf8.ValidString(string(t.Name)):
		return fmt.Errorf(`needs a "name" of 1 to %d bytes of UTF-8`, call.MaxNameBytes)
	case t.Method == "" || t.At.UnixMilli() < 0:
		return errors.New(`needs a "method" and an "at"`)
	case t.EveryMs != 0 && t.EveryMs < call.MinTimerPeriod.Milliseconds():
		return fmt.Errorf("may repeat every %v at most", call.MinTimerPeriod)
	case len(t.Argument) > call.MaxArgumentBytes:
		return errors.New("has an argument of over 1 MiB")
	}
	return nil
}

// parseKey undoes showKey.
func parseKey(k *service.Key) (entry.Entry, error) {
	var expires int64
	if !k.Expires.IsZero() {
		expires = max(k.Expires.UnixMilli(), 1)
	}
	switch {
	case len(k.Key) > call.MaxArgumentBytes:
		return entry.Entry{}, errors.New("is over 1 MiB long")
	case k.Value == nil && k.Count == nil:
		return entry.Entry{}, errors.New(`has neither a "value" nor a "count"`)
	case k.Count == nil:
		return entry.OfValue([]byte(*k.Value), expires), nil
	case k.Value == nil:
		return entry.OfCount(*k.Count, expires), nil
	case string(entry.AppendBinary(nil, *k.Count)) != string(*k.Value):
		return entry.Entry{}, errors.New(`has a "value" and a "count" that differ: keep one`)
	}
	return entry.Entry{Bytes: []byte(*k.Value), Expires: expires}, nil
}

// Timers lists the patch's timers.
func (p *Patch) Timers() (timers []Timer) {
	for _, ch := range p.Keys {
		if strings.HasPrefix(ch.Key, timerKeys) {
			var t Timer
			wire.MustDecode(ch.Value, &t)
			timers = append(timers, t)
		}
	}
	return timers
}

// Patch changes what differs from a patch, and counts that.
func (d *Draft) Patch(p *Patch, now int64) (set, deleted int) {
	d.CutStreams("an operator has since patched the group")
	for _, key := range p.lacks(d, valueKeys) {
		old := d.open(key)
		d.remove(key)
		if d.reindex(old, 0); !old.Ended(now) {
			deleted++
		}
	}
	for _, ch := range p.Keys {
		if !strings.HasPrefix(ch.Key, valueKeys) {
			continue
		}
		if old := d.open(ch.Key); !old.existed || !bytes.Equal(item{Entry: old.shown()}.encode(), ch.Value) {
			d.importValue(ch.Key, ch.Value)
			set++
		}
	}
	if !p.HasTimers {
		return set, deleted
	}
	for _, key := range p.lacks(d, timerKeys) {
		d.cancelTimer(key[len(timerKeys):])
		deleted++
	}
	for _, t := range p.Timers() {
		if old, _ := TimerNamed(d, t.Name); old.Method != t.Method || old.At != t.At || old.Every != t.Every || !bytes.Equal(old.Argument, t.Argument) {
			d.setTimer(t)
			set++
		}
	}
	return set, deleted
}

// lacks lists a state's keys of one kind that the patch doesn't have.
func (p *Patch) lacks(keys Keys, kind string) (lacking []string) {
	keys.Scan(kind, after(kind), func(key, _ []byte) bool {
		if _, has := slices.BinarySearchFunc(p.Keys, string(key), func(ch Change, key string) int { return strings.Compare(ch.Key, key) }); !has {
			lacking = append(lacking, string(key))
		}
		return true
	})
	return lacking
}
