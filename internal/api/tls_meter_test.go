package api

import "testing"

func FuzzRecordCount(f *testing.F) {
	f.Add([]byte{23, 3, 3, 0, 2, 1, 2, 22, 3, 3, 0, 0, 23, 3, 3, 0, 9, 1}, uint8(2))
	f.Fuzz(func(t *testing.T, stream []byte, step uint8) {
		var count recordCount
		for rest := stream; len(rest) > 0; {
			n := min(len(rest), int(step)+1)
			count.add(rest[:n])
			rest = rest[n:]
		}
		bytes, records := count.takeWhole()
		for len(stream) >= recordHeadBytes {
			length := int(stream[3])<<8 | int(stream[4])
			if stream = stream[recordHeadBytes:]; length > len(stream) {
				break
			}
			stream, bytes, records = stream[length:], bytes-length, records-1
		}
		if bytes != 0 || records != 0 {
			t.Errorf("the count is off by %d bytes and %d records", bytes, records)
		}
	})
}
