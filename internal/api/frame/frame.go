// Package frame is a server's half of WebSocket framing (RFC 6455, section 5), on slices.
//
// Libraries read frames from a connection that blocks, which takes a goroutine and buffers for each idle socket.
package frame

import (
	"encoding/binary"
	"errors"
	"math"
	"unicode/utf8"
)

// A Kind is a frame's opcode.
type Kind byte

// The kinds of frame.
const (
	Continuation Kind = 0
	Text         Kind = 1
	Binary       Kind = 2
	Close        Kind = 8
	Ping         Kind = 9
	Pong         Kind = 10
)

// IsControl reports whether the frame is no part of a message.
func (k Kind) IsControl() bool { return k >= Close }

// Statuses of a Close frame.
const (
	ProtocolError = 1002
	Unsupported   = 1003
	BadText       = 1007
	TooBig        = 1009
	TryLater      = 1013
)

const (
	// HeadRoom is how many bytes Seal needs before a payload.
	HeadRoom        = 10
	maxControlBytes = 125
	finalBit        = 0x80
	maskedBit       = 0x80
	maskBytes       = 4
)

// A Head precedes a client's payload.
type Head struct {
	Kind   Kind
	Final  bool
	Bytes  int // of the head itself; zero if it hasn't all come
	Length int // of the payload, or math.MaxInt32 if that is more
}

// ParseHead reads the head at the start of data.
func ParseHead(data []byte) (Head, error) {
	if len(data) < 2 {
		return Head{}, nil
	}
	h := Head{Kind: Kind(data[0] &^ finalBit), Final: data[0]&finalBit != 0, Length: int(data[1] &^ maskedBit)}
	switch {
	case h.Kind > Binary && h.Kind < Close || h.Kind > Pong:
		return Head{}, errors.New("a frame has a reserved bit or opcode")
	case data[1]&maskedBit == 0:
		return Head{}, errors.New("a frame is not masked")
	case h.Kind.IsControl() && (!h.Final || h.Length > maxControlBytes):
		return Head{}, errors.New("a control frame is split, or longer than 125 bytes")
	}
	lengthBytes := [...]int{0, 2, 8}[max(h.Length-maxControlBytes, 0)]
	if h.Bytes = 2 + lengthBytes + maskBytes; len(data) < h.Bytes {
		return Head{}, nil
	}
	switch lengthBytes {
	case 2:
		h.Length = int(binary.BigEndian.Uint16(data[2:]))
	case 8:
		h.Length = int(min(binary.BigEndian.Uint64(data[2:]), math.MaxInt32))
	}
	return h, nil
}

// Open unmasks the whole frame at the start of data, in place, and gives its payload.
func (h Head) Open(data []byte) []byte {
	mask, payload := data[h.Bytes-maskBytes:h.Bytes], data[h.Bytes:][:h.Length]
	wide, rest := uint64(binary.LittleEndian.Uint32(mask))*(1<<32+1), payload
	for ; len(rest) >= 8; rest = rest[8:] {
		binary.LittleEndian.PutUint64(rest, binary.LittleEndian.Uint64(rest)^wide)
	}
	for i := range rest {
		rest[i] ^= mask[i%maskBytes]
	}
	return payload
}

// Seal makes a frame, in place, of a payload that follows HeadRoom spare bytes.
func Seal(kind Kind, buffer []byte) []byte {
	switch length := len(buffer) - HeadRoom; {
	case length <= maxControlBytes:
		buffer = buffer[HeadRoom-2:]
		buffer[1] = byte(length)
	case length <= math.MaxUint16:
		buffer = buffer[HeadRoom-4:]
		buffer[1] = 126
		binary.BigEndian.PutUint16(buffer[2:], uint16(length))
	default:
		buffer[1] = 127
		binary.BigEndian.PutUint64(buffer[2:], uint64(length))
	}
	buffer[0] = finalBit | byte(kind)
	return buffer
}

// Control makes a control frame.
func Control(kind Kind, payload []byte) []byte {
	return Seal(kind, append(make([]byte, HeadRoom), payload[:min(len(payload), maxControlBytes)]...))
}

// Closing makes a Close frame.
func Closing(status uint16, reason string) []byte {
	return Control(Close, append(binary.BigEndian.AppendUint16(nil, status), reason...))
}

// AnswerClose gives the answer to a Close frame's payload: its echo, unless no endpoint may send that.
func AnswerClose(payload []byte) []byte {
	switch {
	case len(payload) == 0:
	case len(payload) == 1 || !maySend(binary.BigEndian.Uint16(payload)):
		return Closing(ProtocolError, "a Close frame has no valid status")
	case !utf8.Valid(payload[2:]):
		return Closing(BadText, "a Close frame's reason is not UTF-8")
	}
	return Control(Close, payload)
}

// maySend leaves out the statuses that are reserved, or only ever reported to a program (section 7.4).
func maySend(status uint16) bool {
	return status >= 1000 && status <= 1003 || status >= 1007 && status <= 1014 || status >= 3000 && status <= 4999
}
