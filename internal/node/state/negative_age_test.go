package state

import "testing"

// A stolen edge may hand a group over with any header.
func TestARecordMadeAtANegativeAgeCanBeRead(t *testing.T) {
	if _, ok := decodeRecord(encodeRecord(Record{Age: -1})); !ok {
		t.Error("it is malformed, and would stop its node at each repeat of its request")
	}
}
