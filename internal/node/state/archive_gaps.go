package state

import (
	"slices"

	"tagalong/internal/call"
	"tagalong/internal/wire"
)

// What an archive can't tell.

// Forgotten says which kinds of peer a group's counts may lack.
type Forgotten struct{ Senders, Receivers bool }

// Forgotten reports what the group has tidied away.
func (a *Archive) Forgotten() Forgotten {
	var l ledger
	if i := slices.IndexFunc(a.Keys, func(ch Change) bool { return ch.Key == ledgerKey }); i >= 0 {
		wire.MustDecode(a.Keys[i].Value, &l)
	}
	return Forgotten{Senders: l.Horizon > 0 && l.Horizon != countsDropped, Receivers: l.floor() > 0}
}

// MarkForgotten has the group say from now on that its counts may lack peers. No attempt has a number below 1, so that costs one bounce at most.
func (a *Archive) MarkForgotten() {
	var l ledger
	i, has := archived(a.Keys).find(ledgerKey)
	if has {
		wire.MustDecode(a.Keys[i].Value, &l)
	} else {
		a.Keys = slices.Insert(a.Keys, i, Change{Key: ledgerKey})
	}
	l.Horizon, l.ArchiveFloor = max(l.Horizon, 1), max(l.ArchiveFloor, 1)
	a.Keys[i].Value = wire.Encode(&l)
}

// countsDropped is the Horizon of a deleted group whose counts the directory has dropped, without asking its senders. Those link no groups.
const countsDropped = 2

// DroppedRemains stand in for such a group's, in a backup.
func DroppedRemains(level call.Level) *Archive {
	return &Archive{Level: level, Keys: []Change{{Key: ledgerKey, Value: wire.Encode(&ledger{Horizon: countsDropped})}}}
}

// importedEpoch is more than changes of owner can reach. Since the second release an import takes its epoch from the date.
const importedEpoch = 1 << 32

// onceImported reports whether an import by the second release or a later one has replaced the group's state.
func (a *Archive) onceImported() bool { return a.Epoch >= importedEpoch }

// NamesNoWriter reports whether the first release wrote the archive, or last filled its group by an import. Neither recorded which code the state is of.
func (a *Archive) NamesNoWriter() bool {
	return a.WriterVersion == 0 && (a.Function == "" || a.Version > 0 && !a.onceImported() && len(a.Keys) > 0 && a.Keys[0].Key < EndOfValues)
}

// NamesNoWriter reports whether the first release filled the group by an import, and nothing has written it since.
func (h *Header) NamesNoWriter() bool {
	return h.FunctionVersion == 0 && h.Version > 0 && h.Bytes > 0 && h.Epoch < importedEpoch
}

// LastRecordedVersion is as an Archive's.
func LastRecordedVersion(keys Keys) uint64 {
	version := uint64(1)
	keys.Scan(namedKeys, EndOfKeys, func(_, value []byte) bool {
		version = max(version, recordedVersion(value))
		return true
	})
	return version
}

func recordedVersion(value []byte) uint64 {
	record, _ := decodeRecord(value)
	return record.FunctionVersion
}
