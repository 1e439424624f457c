package state

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"strings"

	"tagalong/internal/call"
	"tagalong/internal/wire"
)

const archiveMagic = "tagalong group 1\n"

// Archive is a group's values, timers and mail, without what ties it to a cluster.
type Archive struct {
	Level call.Level
	Keys  []Change
}

// Code implements wire.Value.
func (a *Archive) Code(c *wire.Coder) {
	wire.Uint(c, &a.Level)
	wire.Slice(c, &a.Keys)
}

// Export encodes a state as an archive.
func Export(header *Header, keys Keys) []byte {
	a := Archive{Level: header.Level}
	keys.Scan("", endOfExport, func(key, value []byte) bool {
		if !bytes.HasPrefix(key, []byte(dueKeys)) {
			a.Keys = append(a.Keys, Change{Key: string(key), Value: bytes.Clone(value)})
		}
		return true
	})
	data := wire.Append([]byte(archiveMagic), &a)
	return binary.BigEndian.AppendUint32(data, crc32.ChecksumIEEE(data))
}

// ParseArchive decodes an archive and checks every record in it.
func ParseArchive(data []byte) (*Archive, error) {
	end := len(data) - crc32.Size
	if end < len(archiveMagic) || !bytes.HasPrefix(data, []byte(archiveMagic)) {
		return nil, errors.New("not a group archive of format 1")
	}
	damaged, a := errors.New("the archive is damaged"), new(Archive)
	if crc32.ChecksumIEEE(data[:end]) != binary.BigEndian.Uint32(data[end:]) ||
		wire.Decode(data[len(archiveMagic):end], a) != nil || a.Level.String() == "" {
		return nil, damaged
	}
	for _, ch := range a.Keys {
		if !exportable(ch.Key, ch.Value) {
			return nil, damaged
		}
	}
	return a, nil
}

func exportable(key string, value []byte) bool {
	switch key[:min(1, len(key))] {
	case valueKeys, inboxKeys, sentKeys:
		_, n := binary.Uvarint(value)
		return n > 0
	case timerKeys:
		var t Timer
		return wire.Decode(value, &t) == nil && key == timerKeys+t.Name
	case outboxKeys:
		var l Letter
		return wire.Decode(value, &l) == nil && l.To != "" && !l.To.System() && key == outboxOf(l.To)+bigEndian(l.Number)
	}
	return false
}

// Import replaces the draft's values, timers and mail with an archive's.
func (d *Draft) Import(a *Archive, now int64) {
	var old []string
	d.Scan("", endOfExport, func(key, _ []byte) bool {
		// Letter counts never go back, or other groups would take new letters for repeats.
		if kind := string(key[:1]); kind != inboxKeys && kind != sentKeys && kind != outboxKeys {
			old = append(old, string(key))
		}
		return true
	})
	for _, key := range old {
		if strings.HasPrefix(key, dueKeys) {
			d.delete(key)
		} else {
			d.remove(key)
		}
	}
	for _, ch := range a.Keys {
		switch ch.Key[:1] {
		case valueKeys:
			expires, value := splitValue(ch.Value)
			d.put(ch.Key, value, expires)
		case timerKeys:
			var t Timer
			wire.MustDecode(ch.Value, &t)
			d.setTimer(t)
		case outboxKeys:
			d.store(ch.Key, ch.Value)
			d.Header.recheck(now)
		default:
			if n, _ := binary.Uvarint(ch.Value); n > counter(d, ch.Key) {
				d.set(ch.Key, ch.Value)
			}
		}
	}
}
