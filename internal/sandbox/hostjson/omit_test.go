package hostjson

import (
	"testing"
	"unsafe"
)

func TestOmittedMembersCostFuel(t *testing.T) {
	const count = 1000
	var guest struct {
		record, list shape
		members      [count]member
		empty        [3]uint64
	}
	guest.record = shape{kind: structKind, size: 24, count: count, members: address(unsafe.Offsetof(guest.members))}
	guest.list = shape{kind: sliceKind, size: 24}
	for i := range guest.members {
		guest.members[i] = member{shape: address(unsafe.Offsetof(guest.list)), options: omittedIfEmpty}
	}
	meter, memory := budget{1 << 30}, unsafe.Slice((*byte)(unsafe.Pointer(&guest)), unsafe.Sizeof(guest))
	if out, done := Encode(nil, memory, &meter, 0, uint32(unsafe.Offsetof(guest.empty)), 0); !done || string(out[:2]) != "{}" {
		t.Fatalf("got %q", out)
	}
	if spent := 1<<30 - meter.left; spent < count*probeFuel {
		t.Errorf("%d members cost %d fuel", count, spent)
	}
}
