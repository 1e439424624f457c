package state

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"iter"

	"tagalong/internal/call"
	"tagalong/internal/wire"
)

// A part is the magic line, its own length in four bytes, a byte that is 1 if more parts follow, the Archive, and a CRC of all that.
// Format 3 only adds to format 2. Format 1 had a single part, with neither the length nor that byte.
const (
	archiveMagic  = "tagalong group 3\n"
	archiveMagic2 = "tagalong group 2\n"
	archiveMagic1 = "tagalong group 1\n"
	partHeadBytes = len(archiveMagic) + 5
)

var errDamagedArchive = errors.New("the archive is damaged")

// archive1 is an Archive in format 1.
type archive1 Archive

func (a *archive1) Code(c *wire.Coder) {
	wire.Uint(c, &a.Level)
	wire.Slice(c, &a.Keys)
	wire.Int(c, &a.Horizon)
	c.Require((*Archive)(a).importable)
}

// OfFirstFormat reports whether an archive is of format 1.
func OfFirstFormat(data []byte) bool { return bytes.HasPrefix(data, []byte(archiveMagic1)) }

// Bytes encodes the archive, in as many parts as it takes.
func (a *Archive) Bytes() (data []byte) {
	part, keys := *a, a.Keys
	for {
		n, room := 0, partRoom{}
		for n < len(keys) && room.take(len(keys[n].Key)+len(keys[n].Value)) {
			n++
		}
		if part.Keys, keys, part.Next = keys[:n], keys[n:], a.Next; len(keys) == 0 {
			return part.appendPart(data)
		}
		part.Next = keys[0].Key
		data, part.From = part.appendPart(data), part.Next
	}
}

func (a *Archive) appendPart(data []byte) []byte {
	start := len(data)
	data = wire.Append(append(append(data, archiveMagic...), 0, 0, 0, 0, byte(min(len(a.Next), 1))), a)
	binary.BigEndian.PutUint32(data[start+len(archiveMagic):], uint32(len(data)-start+crc32.Size))
	return binary.BigEndian.AppendUint32(data, crc32.ChecksumIEEE(data[start:]))
}

func comesInParts(data []byte) bool {
	return bytes.HasPrefix(data, []byte(archiveMagic)) || bytes.HasPrefix(data, []byte(archiveMagic2))
}

// partHead reads the start of a part. Its length is zero unless its format has parts.
func partHead(data []byte) (length int64, more bool) {
	if len(data) < partHeadBytes || !comesInParts(data) {
		return 0, false
	}
	return int64(binary.BigEndian.Uint32(data[len(archiveMagic):])), data[partHeadBytes-1] != 0
}

// Parts splits an archive as it arrives, and doesn't look inside. It gives the last part only if nothing follows it.
func Parts(r io.Reader) iter.Seq2[[]byte, *call.Error] {
	return func(yield func([]byte, *call.Error) bool) {
		for {
			part, more, err := readPart(r)
			if !yield(part, err) || !more {
				return
			}
		}
	}
}

func readPart(r io.Reader) (_ []byte, more bool, _ *call.Error) {
	var part bytes.Buffer
	_, err := part.ReadFrom(io.LimitReader(r, int64(partHeadBytes)))
	length, more := partHead(part.Bytes())
	limit := int64(call.MaxArchiveBytes + 1)
	if more {
		limit = min(limit, length)
	}
	if err == nil {
		_, err = part.ReadFrom(io.LimitReader(r, limit-int64(part.Len())))
	}
	switch {
	case err != nil:
		return nil, false, call.Errorf(call.BadRequest, "the archive did not arrive whole: %v", err)
	case part.Len() > call.MaxArchiveBytes:
		return nil, false, call.Errorf(call.TooLarge, "this is no archive: a part of one has %d bytes at most", call.MaxArchiveBytes)
	case part.Len() == 0:
		return nil, false, call.Errorf(call.BadRequest, "the archive is empty, or cut short")
	}
	return part.Bytes(), more, nil
}

// ParsePart decodes one part, and checks every record in it.
func ParsePart(data []byte) (*Archive, error) {
	a, end := new(Archive), len(data)-crc32.Size
	length, more := partHead(data)
	start, value := partHeadBytes, wire.Value(a)
	switch {
	case OfFirstFormat(data):
		start, value = len(archiveMagic1), (*archive1)(a)
	case !comesInParts(data):
		return nil, fmt.Errorf("not a group archive of format 1 to 3: it begins with %.20q", data)
	case length != int64(len(data)):
		return nil, errDamagedArchive
	}
	if end < start || crc32.ChecksumIEEE(data[:end]) != binary.BigEndian.Uint32(data[end:]) ||
		wire.Decode(data[start:end], value) != nil || more != (a.Next != "") {
		return nil, errDamagedArchive
	}
	return a, nil
}

// ParseArchive decodes all of an archive's parts as one, which may share the data's memory.
func ParseArchive(data []byte) (whole *Archive, _ error) {
	if only, err := ParsePart(data); err == nil && only.From == "" && only.Next == "" && (len(data) <= call.MaxArchiveBytes || OfFirstFormat(data)) {
		return only, nil
	}
	var last Span
	for data, unread := range Parts(bytes.NewReader(data)) {
		if unread != nil {
			return nil, errors.New(unread.Detail)
		}
		part, err := ParsePartAfter(last, data)
		if err != nil {
			return nil, err
		}
		if last = part.Span; whole == nil {
			whole = part
		} else {
			whole.Keys, whole.Next = append(whole.Keys, part.Keys...), part.Next
		}
	}
	return whole, nil
}

// ParsePartAfter is ParsePart for the part that must follow a span. The first follows the zero Span.
func ParsePartAfter(last Span, data []byte) (*Archive, error) {
	part, err := ParsePart(data)
	if err == nil && !part.follows(last) && (last != Span{} || part.From != "") {
		return nil, errDamagedArchive
	}
	return part, err
}

// LastSpan gives the span of the last of some parts that Bytes has made.
func LastSpan(data []byte) (span Span) {
	for {
		length, more := partHead(data)
		if !more {
			return Span{}
		}
		if length >= int64(len(data)) {
			_, _ = new(wire.Coder).Next(data[partHeadBytes:], &span) // a span that is malformed names no export
			return span
		}
		data = data[length:]
	}
}
