package store

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
)

// Damage that parity can't rebuild needn't cost the whole store. Each slot has a checksum outside it, which a run checks before the slot's first use.
// So keys of slots may be cut out, and the node then gets just those replicas again. Nothing would show the loss of any other key.

// Mend cuts the unreadable parts out of a closed store's tables. It changes nothing, and gives ErrDamaged, unless there are some and all lie within slots.
func Mend(opts Options) error {
	e := &engine{dir: opts.Dir, limits: limitsFor(opts.MemoryBytes), files: newFiles(opts.FS), fail: opts.Fail, logger: opts.Log}
	e.files.check = func(err error) {
		if !errors.Is(err, ErrDamaged) {
			e.check(err)
		}
	}
	e.options = e.pebbleOptions()
	e.options.EventListener = &pebble.EventListener{BackgroundError: func(error) {}, DataCorruption: func(pebble.DataCorruptionInfo) {}}
	e.options.DisableAutomaticCompactions, e.options.DisableTableStats, e.options.ErrorIfNotExists = true, true, true
	e.options.EnsureDefaults()
	version, err := readFormat(e.files, e.dir)
	if err == nil && version < firstCountedFormat {
		err = errors.New("its slots may have no checksums")
	}
	if err == nil {
		e.db, err = pebble.Open(e.dir, e.options)
	}
	if err == nil {
		err = errors.Join(e.cutOutDamage(), e.db.Close())
	}
	if isDamage(err) && !errors.Is(err, ErrDamaged) {
		return fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return err
}

func (e *engine) cutOutDamage() error {
	levels, err := e.db.SSTables()
	if err != nil {
		return err
	}
	var lost []pebble.KeyRange
	for _, table := range slices.Concat(levels...) {
		if span, err := e.unreadable(table); isDamage(err) {
			lost = append(lost, span)
		} else if err != nil {
			return err
		}
	}
	if len(lost) == 0 {
		return errors.New("none of its tables has a bad block")
	}
	values, err := e.valuesWithPiecesIn(lost)
	if err != nil {
		return err
	}
	lost = joinSpans(append(lost, values...))
	for _, span := range lost {
		if !within(span, firstSlotKey, endOfSlots) && !within(span, pieceKeys, endOfPieces) {
			return fmt.Errorf("a bad block lies among the node's own records, between %.40q and %.40q", span.Start, span.End)
		}
	}
	// Slots come first, so that a crash leaves no value without its pieces.
	for _, span := range slices.Backward(lost) {
		if err := e.db.Excise(context.Background(), span); err != nil {
			return err
		}
	}
	return nil
}

// unreadable reads a table from both ends. With an error it gives the span from the last key that each end could read.
func (e *engine) unreadable(table pebble.SSTableInfo) (pebble.KeyRange, error) {
	first, last := table.Smallest.UserKey, table.Largest.UserKey
	span := spanThrough(first, last)
	file, err := e.files.Open(e.files.PathJoin(e.dir, table.BackingSSTNum.String()+tableExt))
	if err != nil {
		return span, err
	}
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return span, errors.Join(err, file.Close())
	}
	reader, err := sstable.NewReader(context.Background(), readable, e.options.MakeReaderOptions())
	if err != nil {
		return span, errors.Join(err, readable.Close())
	}
	defer func() { _ = reader.Close() }()
	deletions, err := reader.NewRawRangeDelIter(context.Background(), sstable.NoFragmentTransforms, sstable.NoReadEnv)
	if err != nil {
		return span, err
	} else if deletions != nil {
		deletions.Close()
	}
	keys, err := reader.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles)
	if err != nil {
		return span, err
	}
	// The file may hold more than the table, and among that a block which was cut out before.
	for kv := keys.SeekGE(first, 0); kv != nil && bytes.Compare(kv.K.UserKey, last) <= 0; kv = keys.Next() {
		span.Start = append(span.Start[:0], kv.K.UserKey...)
	}
	if keys.Error() == nil {
		keys.SeekPrefixGE(first, first, 0) // which reads the filter
		return spanThrough(first, last), keys.Close()
	}
	damage := keys.Close()
	if keys, err = reader.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles); err != nil {
		return span, err
	}
	for kv := keys.SeekLT(bytes.Clone(span.End), 0); kv != nil && bytes.Compare(kv.K.UserKey, span.Start) >= 0; kv = keys.Prev() {
		span.End = append(append(span.End[:0], kv.K.UserKey...), 0)
	}
	return span, errors.Join(damage, keys.Close())
}

// valuesWithPiecesIn gives the keys of the large values that lose a piece with some spans.
func (e *engine) valuesWithPiecesIn(lost []pebble.KeyRange) (values []pebble.KeyRange, _ error) {
	if !slices.ContainsFunc(lost, func(span pebble.KeyRange) bool { return within(span, pieceKeys, endOfPieces) }) {
		return nil, nil
	}
	lengths, err := e.db.NewIter(&pebble.IterOptions{LowerBound: lengthKeys, UpperBound: pieceKeys})
	if err != nil {
		return nil, err
	}
	for lengths.First(); lengths.Valid(); lengths.Next() {
		key := lengths.Key()[len(lengthKeys):]
		pieces := spanThrough(pieceKey(key, 0), pieceKey(key, e.lengthIn(e.valueAt(lengths))))
		if slices.ContainsFunc(lost, func(span pebble.KeyRange) bool { return pieces.OverlapsKeyRange(bytes.Compare, span) }) {
			values = append(values, spanThrough(key, key))
		}
	}
	return values, lengths.Close()
}

func spanThrough(first, last []byte) pebble.KeyRange {
	return pebble.KeyRange{Start: bytes.Clone(first), End: slices.Concat(last, []byte{0})}
}

func within(span pebble.KeyRange, from, to []byte) bool {
	return bytes.Compare(from, span.Start) <= 0 && bytes.Compare(span.End, to) <= 0
}

// joinSpans sorts spans, and joins those that overlap. To cut a table Pebble reads it beside the cut, which must not be in another's bad block.
func joinSpans(spans []pebble.KeyRange) (joined []pebble.KeyRange) {
	slices.SortFunc(spans, func(a, b pebble.KeyRange) int { return bytes.Compare(a.Start, b.Start) })
	for _, span := range spans {
		if last := len(joined) - 1; last < 0 || bytes.Compare(joined[last].End, span.Start) < 0 {
			joined = append(joined, span)
		} else if bytes.Compare(joined[last].End, span.End) < 0 {
			joined[last].End = span.End
		}
	}
	return joined
}
