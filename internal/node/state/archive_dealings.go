package state

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"tagalong/internal/wire"
)

// MailHasMoved reports whether a group has sent or taken a message that a part of an archive doesn't know of, or the other way round.
// Importing it would then undo one side of that exchange. The peer is empty if the group has forgotten it.
func (a *Archive) MailHasMoved(group Group, keys Keys) (peer Group, moved bool) {
	// A copy under another name brings its dealings along. Under its own name, the peers may stand at any moment of them.
	renamed := a.Source != group && a.Source != ""
	end := cmp.Or(a.Next, EndOfKeys)
	own, saved := dealings(keys, a.From, end), dealings(archived(a.Keys), a.From, end)
	for _, key := range slices.Concat(slices.Sorted(maps.Keys(own)), slices.Sorted(maps.Keys(saved))) {
		if own[key] > saved[key] || own[key] < saved[key] && !renamed {
			return Group(key[1:]), true
		}
	}
	return "", false
}

// NoteDealings follows the staging of a part that isn't the last. Messages go on until that comes, so the group remembers where they stood.
func (d *Draft) NoteDealings() {
	var progress importProgress
	if load(d, importKey, &progress); progress.Dealings == 0 {
		progress.Dealings = sumOfDealings(d)
		d.set(importKey, wire.Encode(&progress))
	}
}

// MailHasMovedAmidImport reports whether a group has sent or taken a message since NoteDealings.
func MailHasMovedAmidImport(keys Keys) bool {
	var progress importProgress
	load(keys, importKey, &progress)
	return progress.Dealings != 0 && progress.Dealings != sumOfDealings(keys)
}

// sumOfDealings is never zero.
func sumOfDealings(keys Keys) (sum uint64) {
	for key, number := range dealings(keys, "", EndOfKeys) {
		sum += Digest(key, []byte(bigEndian(number)))
	}
	return sum | 1
}

// dealings gives a number for each count in a span of keys, which rises with every message.
func dealings(keys Keys, from, to string) map[string]uint64 {
	numbers := map[string]uint64{}
	for _, kind := range strings.Split(countKinds, "") {
		if from >= after(kind) || to <= kind {
			continue
		}
		keys.Scan(max(from, kind), min(to, after(kind)), func(key, value []byte) bool {
			numbers[string(key)] = lastNumber(kind, value)
			return true
		})
	}
	return numbers
}

func lastNumber(kind string, value []byte) uint64 {
	var (
		r  receipt
		ch channel
		l  ledger
	)
	switch kind {
	case inboxKeys:
		if wire.MustDecode(value, &r); r.Untaken {
			return 0
		}
		return r.Number
	case sentKeys:
		wire.MustDecode(value, &ch)
		return ch.Sent
	}
	wire.MustDecode(value, &l)
	return max(l.Horizon, l.Floor)
}
