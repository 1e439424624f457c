package wire

import (
	"bytes"
	"testing"
)

type parcel struct{ contents []byte }

func (*parcel) Kind() Kind      { return Update }
func (*parcel) Bucket() Bucket  { return 7 }
func (p *parcel) Code(c *Coder) { Bytes(c, &p.contents) }

func TestMessagesOfEveryLengthComeOutOfTheirEnvelopes(t *testing.T) {
	sizes := []int{0, 126, 127, 128, 16381, 16382, 3 << 20}
	var frame []byte
	for _, size := range sizes {
		frame = new(Coder).AppendMessage(frame, &parcel{bytes.Repeat([]byte{byte(size)}, size)})
	}
	if want := []byte{38, 7, 1, 0}; !bytes.HasPrefix(frame, want) {
		t.Errorf("the first is %v, want %v", frame[:4], want)
	}
	for _, size := range sizes {
		e, rest, err := NextEnvelope(frame)
		var got parcel
		if err != nil || e.Kind != Update || e.Bucket != 7 || Decode(e.Body, &got) != nil || !bytes.Equal(got.contents, bytes.Repeat([]byte{byte(size)}, size)) {
			t.Fatalf("the message of %d bytes came out as kind %d, bucket %d, %d bytes: %v", size, e.Kind, e.Bucket, len(got.contents), err)
		}
		frame = rest
	}
}

func FuzzEnvelope(f *testing.F) {
	for _, seed := range [][]byte{{}, {1}, {1, 0}, {1, 0, 0}, {1, 0, 2, 9}, {1, 0, 0xff, 0xff, 0xff, 0xff, 0x7f}} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, frame []byte) {
		if e, rest, err := NextEnvelope(frame); err == nil && (3+len(e.Body)+len(rest) > len(frame) || !bytes.HasSuffix(frame, rest)) {
			t.Errorf("%v gives %v and %v", frame, e, rest)
		}
	})
}
