package wire

import (
	"encoding/binary"
	"slices"
)

// Message is a Value that travels between nodes. In a frame it follows its kind, its bucket and its length.
type Message interface {
	Value
	Kind() Kind
}

// Bucket is one of 256 parts into which groups fall, so that a frame's messages can be sorted by group before they are decoded.
type Bucket uint8

// Lane says which of a node's lanes has the bucket.
func (b Bucket) Lane(lanes int) int { return int(b) % lanes }

// Bucketed is a message about one group.
type Bucketed interface{ Bucket() Bucket }

// BucketOf gives 0 for a message that is about no one group.
func BucketOf(m Message) (_ Bucket, bucketed bool) {
	if b, ok := m.(Bucketed); ok {
		return b.Bucket(), true
	}
	return 0, false
}

// Envelope is a message that has yet to be decoded.
type Envelope struct {
	Kind   Kind
	Bucket Bucket
	Body   []byte
}

// AppendMessage encodes a message in its envelope after buf.
func (c *Coder) AppendMessage(buf []byte, m Message) []byte {
	bucket, _ := BucketOf(m)
	buf = append(buf, byte(m.Kind()), byte(bucket), 0)
	start := len(buf)
	buf = c.Append(buf, m)
	if size := len(buf) - start; size < 0x80 {
		buf[start-1] = byte(size)
		return buf
	}
	var length [binary.MaxVarintLen64]byte
	n := binary.PutUvarint(length[:], uint64(len(buf)-start))
	return slices.Replace(buf, start-1, start, length[:n]...)
}

// NextEnvelope splits the first message from those that follow it.
func NextEnvelope(messages []byte) (e Envelope, rest []byte, err error) {
	c := Reading(messages)
	head := c.take(2)
	if Bytes(&c, &e.Body); c.failed {
		return Envelope{}, nil, ErrMalformed
	}
	e.Kind, e.Bucket = Kind(head[0]), Bucket(head[1])
	return e, c.buf, nil
}
