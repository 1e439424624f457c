package state

import (
	"math"
	"reflect"
	"slices"
	"strings"

	"tagalong/internal/function"
	"tagalong/internal/node/mutant"
	"tagalong/internal/wire"
)

// Late is writes that a site ran under one version of a function, and that reach the owner after the group has left that version.
//
// Their effects are in the old terms, so they are applied to the values that the migration began with. Those are migrated again,
// without the writes and with them, and the group takes the difference. See journal/decisions/bounded-and-causal/late-writes.md.
type Late struct {
	Before, After *Draft // in memory, so that a migration may read them on any goroutine

	// Overwrites says that the first write changes a number other than by adding to it. No difference can carry that over, so it has no writes.
	Overwrites bool

	writes  []Write
	repeats int       // among them
	kept    migration // zero if no values were
	version uint64    // of the group
}

// NewLate begins to translate some of a stream's next writes: any repeats at their head, and then new ones, all of one version.
// It stops before one that overwrites a number.
func NewLate(live *Draft, writes []Write, now int64) *Late {
	from := writes[0].Record.FunctionVersion
	l := &Late{kept: migrationAfter(live, from), version: live.Header.FunctionVersion}
	former := NewDraft(Header{}, noKeys{})
	for _, ch := range under(live, l.kept.prefix()) {
		former.set(strings.TrimPrefix(ch.Key, l.kept.prefix()), ch.Value)
	}
	l.After = NewDraft(Header{Level: live.Header.Level, Version: live.Header.Version}, former)
	for _, w := range writes {
		_, counted := live.recordOf(&w)
		repeat := counted != nil
		if !repeat && overwritesNumber(&w, Values{l.After, now}) && !mutant.On("late put of a number is merged by difference") {
			l.Overwrites = len(l.writes) == 0
			break
		}
		if w.Record.FunctionVersion != from || repeat && l.Before != nil {
			break
		}
		if l.writes = append(l.writes, w); repeat {
			l.repeats++
		} else if l.Before == nil {
			l.Before = l.After.Fork(former)
		}
		// A repeat makes no difference of its own, but the site's next writes build on it.
		if !repeat || !l.kept.holds(live, counted) && !mutant.On("late write doesn't see the repeat before it") {
			l.After.Apply(only(w.Effects, onValue), now)
			l.After.Header.Version++
		}
	}
	if l.Before == nil {
		l.Before = l.After
	}
	return l
}

// holds reports whether a write is among the values that were kept: it committed before them, or was merged into them.
func (m *migration) holds(keys Keys, write *Record) bool {
	return write.FunctionVersion < m.To && (write.Age <= m.Age || migrationAfter(keys, write.FunctionVersion).To == m.To)
}

// migrationAfter finds the first that was kept of those after a version.
func migrationAfter(keys Keys, version uint64) migration {
	for _, m := range loadAll[migration](keys, migrationKeys, math.MaxInt) {
		if m.To > version {
			return m
		}
	}
	return migration{}
}

// MigratedTo gives the first version after another that the group took on while a site may have held writes, or zero.
func MigratedTo(keys Keys, after uint64) uint64 { return migrationAfter(keys, after).To }

// OfNothing reports whether the group held no values before the writes.
func (l *Late) OfNothing() bool { return len(under(l.Before, valueKeys)) == 0 }

// Fits reports whether the group is still as the translation found it, in all that the translation rests on.
func (l *Late) Fits(live *Draft) bool {
	repeats := 0
	for _, w := range l.writes {
		if live.Repeats(&w) {
			repeats++
		}
	}
	return repeats == l.repeats && migrationAfter(live, l.writes[0].Record.FunctionVersion) == l.kept &&
		live.Header.FunctionVersion == l.version && !live.Header.Importing && !live.Header.Deleted
}

// Doubt says why the migration's runs on Before and on After don't show what the writes change, or is empty if they do.
func (l *Late) Doubt(before, after *function.Outcome) string {
	unrepeatable := func(run *function.Outcome) bool { return run.Err == nil && (run.Observed != 0 || !run.Shareable) }
	if l.Before == l.After || mutant.On("late writes are merged whatever the migration does") {
		return ""
	}
	if unrepeatable(before) || unrepeatable(after) {
		return "the migration asks for the time, its caller or randomness"
	}
	if _, undone := actsBeyond(before.Effects, after.Effects); undone {
		return "it would have changed a message or a timer that the migration has made"
	}
	return ""
}

// actsBeyond gives the messages and timers that only the second of two runs makes, and reports whether only the first makes any.
func actsBeyond(before, after []function.Effect) (more []function.Effect, undone bool) {
	acts := func(e function.Effect) bool { return !onValue(e) }
	more = only(after, acts)
	for _, made := range only(before, acts) {
		if i := slices.IndexFunc(more, func(e function.Effect) bool { return reflect.DeepEqual(e, made) }); i >= 0 {
			more = slices.Delete(more, i, i+1)
		} else {
			undone = true
		}
	}
	return more, undone
}

// Merge applies the writes, given the effects of the migration on Before and on After. It gives the last one's position.
func (l *Late) Merge(live *Draft, before, after []function.Effect, now int64) (through uint64) {
	var migrated []string
	for _, e := range only(slices.Concat(before, after), onValue) {
		migrated = append(migrated, e.Key)
	}
	slices.Sort(migrated)
	migrated = slices.Compact(migrated)
	was, is := migrate(l.Before, before, now), migrate(l.After, after, now)
	for _, key := range migrated {
		live.Apply(carry(key, was, is, live, now), now)
	}
	more, _ := actsBeyond(before, after) // the first migration has made the others
	live.Apply(more, now)
	l.keep(live)
	for _, w := range l.writes {
		w.Effects = only(w.Effects, func(e function.Effect) bool {
			_, isMigrated := slices.BinarySearch(migrated, e.Key)
			return !onValue(e) || !isMigrated
		})
		live.Merge(&w, now)
	}
	return l.writes[len(l.writes)-1].Position
}

// overwritesNumber reports whether a write changes any number other than by adding to it.
func overwritesNumber(w *Write, values Values) bool {
	return slices.ContainsFunc(w.Effects, func(e function.Effect) bool {
		old, existed := values.Entry(e.Key)
		return onValue(e) && !isAdd(&e) && (existed && counts(old) || e.Op == function.Put && counts(entryOf(&e)))
	})
}

// keep stores After as the former values, for the late writes still to come.
func (l *Late) keep(live *Draft) {
	m := l.kept
	if m.To == 0 {
		m = *live.noteMigration(l.version)
	}
	m.Merges++
	live.set(m.key(), wire.Encode(&m))
	for _, ch := range l.After.Changes() {
		switch {
		case !strings.HasPrefix(ch.Key, valueKeys):
		case ch.Deleted:
			live.delete(m.prefix() + ch.Key)
		default:
			live.set(m.prefix()+ch.Key, ch.Value)
		}
	}
}

func migrate(former *Draft, effects []function.Effect, now int64) *Draft {
	d := NewDraft(former.Header, former)
	d.Apply(only(effects, onValue), now)
	return d
}

// carry gives the effects by which the live key changes as it did from was to is. Numbers have only been summed,
// so whatever has been done to one since stays.
func carry(key string, was, is, live Keys, now int64) []function.Effect {
	effects := Difference(key, was, is, now)
	if len(effects) == 0 {
		return nil
	}
	count := func(keys Keys) (int64, bool) {
		e, _ := Values{keys, now}.Entry(key)
		n, err := e.Count()
		return n, err == nil
	}
	from, counted := count(was)
	to, counts := count(is)
	e, exists := Values{live, now}.Entry(key)
	if n, err := e.Count(); counted && counts && (n != from || err != nil) {
		if !exists {
			e, _ = Values{is, now}.Entry(key)
		}
		return adds(function.Effect{Op: function.Add, Key: key, At: e.Expires, Seen: function.Seen{Now: now}}, from, to)
	}
	return effects
}

func onValue(e function.Effect) bool {
	return e.Op == function.Put || e.Op == function.Delete || isAdd(&e)
}

func only(effects []function.Effect, wanted func(function.Effect) bool) []function.Effect {
	return slices.DeleteFunc(slices.Clone(effects), func(e function.Effect) bool { return !wanted(e) })
}

// noKeys is an empty state.
type noKeys struct{}

func (noKeys) Get(string) ([]byte, bool)                  { return nil, false }
func (noKeys) Scan(_, _ string, _ func(_, _ []byte) bool) {}
