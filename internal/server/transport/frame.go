package transport

import (
	"encoding/binary"
	"fmt"
	"time"

	"tagalong/internal/env"
)

const headerBytes = 16

// header precedes each frame. Its times are zero unless Conditions slow the network.
type header struct {
	length int
	queued time.Duration // how long the frame is to wait for the sender's capped link
	sentAt time.Duration // by the clock of the sender's machine
}

func (h header) append(to []byte) []byte {
	to = binary.LittleEndian.AppendUint32(to, uint32(h.length))
	to = binary.LittleEndian.AppendUint32(to, uint32(h.queued.Microseconds()))
	return binary.LittleEndian.AppendUint64(to, uint64(h.sentAt))
}

func parseHeader(b *[headerBytes]byte) (header, error) {
	length := binary.LittleEndian.Uint32(b[:])
	if length > env.MaxFrameBytes {
		return header{}, fmt.Errorf("a frame of %d bytes is over the limit of %d", length, env.MaxFrameBytes)
	}
	return header{
		length: int(length),
		queued: time.Duration(binary.LittleEndian.Uint32(b[4:])) * time.Microsecond,
		sentAt: time.Duration(binary.LittleEndian.Uint64(b[8:])),
	}, nil
}
