package state

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"strings"

	"tagalong/internal/call"
	"tagalong/internal/node/wire"
)

const archiveMagic = "tagalong group 1\n"

// Archive is a group's values, timers, mail and request records, without what ties it to a cluster.
type Archive struct {
	Level   call.Level
	Keys    []Change
	Horizon int64 // as in Requests; it also covers the time-ordered IDs whose records didn't fit
}

// Code implements wire.Value.
func (a *Archive) Code(c *wire.Coder) {
	wire.Uint(c, &a.Level)
	wire.Slice(c, &a.Keys)
	wire.Int(c, &a.Horizon)
}

// Export encodes a state as an archive.
func Export(header *Header, keys Keys) []byte {
	a := Archive{Level: header.Level, Horizon: header.Requests.Horizon}
	keys.Scan("", endOfExport, func(key, value []byte) bool {
		if !bytes.HasPrefix(key, []byte(dueKeys)) {
			a.Keys = append(a.Keys, Change{Key: string(key), Value: bytes.Clone(value)})
		}
		return true
	})
	const framing = 16 // at most, for each key
	room := call.MaxArchiveBytes - len(archiveMagic) - len(wire.Encode(&a)) - 2*framing
	keys.Scan(namedKeys, EndOfKeys, func(key, value []byte) bool {
		if room -= framing + len(key) + len(value); room < 0 {
			a.Horizon = max(a.Horizon, header.Requests.Newest)
			return false
		}
		a.Keys = append(a.Keys, Change{Key: string(key), Value: bytes.Clone(value)})
		return true
	})
	return a.Bytes()
}

// Remains gives an archive of a deleted group's letter counts, by which a backup finds the groups that it dealt with.
// It is nil for a group that lives, or that had no mail.
func Remains(header *Header, keys Keys) []byte {
	if !header.Deleted {
		return nil
	}
	a := Archive{Level: header.Level}
	for _, kind := range []string{inboxKeys, sentKeys} {
		keys.Scan(kind, after(kind), func(key, value []byte) bool {
			a.Keys = append(a.Keys, Change{Key: string(key), Value: bytes.Clone(value)})
			return true
		})
	}
	if a.Keys == nil {
		return nil
	}
	return a.Bytes()
}

// Bytes encodes the archive.
func (a *Archive) Bytes() []byte {
	data := wire.Append([]byte(archiveMagic), a)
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
		if !exportable(ch) {
			return nil, damaged
		}
	}
	return a, nil
}

func exportable(ch Change) bool {
	carried := ch.Key != "" && strings.Contains(valueKeys+inboxKeys+sentKeys+outboxKeys+timerKeys+namedKeys+timedKeys, ch.Key[:1])
	var letter Letter
	toSystem := strings.HasPrefix(ch.Key, outboxKeys) && wire.Decode(ch.Value, &letter) == nil && letter.To.System()
	return carried && !ch.Deleted && !toSystem
}

// Counts are the numbers of a group's last letters to and from one other. Delivered is the last that has left the outbox.
type Counts struct{ Sent, Delivered, Received uint64 }

// Mail has a group's Counts for each peer.
type Mail map[call.Group]Counts

// ArchiveInfo is what a backup needs to know of an archive.
type ArchiveInfo struct {
	Level call.Level
	Mail  Mail
	Busy  bool // it has letters or timers, so it may send as soon as it is imported
}

// Info describes the archive.
func (a *Archive) Info() ArchiveInfo {
	info := ArchiveInfo{Level: a.Level}
	count := func(peer Group, change func(*Counts)) {
		if info.Mail == nil {
			info.Mail = Mail{}
		}
		counts := info.Mail[peer.Public()]
		change(&counts)
		info.Mail[peer.Public()] = counts
	}
	for _, ch := range a.Keys { // in order, so the outbox comes after the counts
		n, _ := binary.Uvarint(ch.Value)
		switch peer := Group(ch.Key[1:]); ch.Key[:1] {
		case inboxKeys:
			count(peer, func(c *Counts) { c.Received = n })
		case sentKeys:
			count(peer, func(c *Counts) { c.Sent, c.Delivered = n, n })
		case outboxKeys:
			var l Letter
			wire.MustDecode(ch.Value, &l)
			count(l.To, func(c *Counts) { c.Delivered = min(c.Delivered, l.Number-1) })
			info.Busy = true
		case timerKeys:
			info.Busy = true
		}
	}
	return info
}

// Import replaces the draft's values, timers and mail with an archive's, and adds its request records.
func (d *Draft) Import(a *Archive, now int64) {
	r := &d.Header.Requests
	r.Horizon, r.MintedHorizon = max(r.Horizon, a.Horizon), max(r.MintedHorizon, a.Horizon)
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
		case namedKeys, timedKeys:
			d.adopt(RequestID(ch.Key), ch.Value)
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

// adopt takes a request's record from an archive. The run that it describes was another group's, so the import stands in for it.
func (d *Draft) adopt(id RequestID, value []byte) {
	if _, known := d.Recorded(id); !known {
		var record Record
		wire.MustDecode(value, &record)
		record.Node, record.Epoch, record.Version = d.Header.Stamp.Ballot.Owner, d.Header.Epoch, d.Header.Version+1
		d.Record(id, record)
	}
}
