package hostjson

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"unsafe"
)

type budget struct{ left int }

type exhausted struct{}

func (b *budget) Charge(fuel int) {
	if b.left -= fuel; b.left < 0 {
		panic(exhausted{})
	}
}

// falseShapes makes a memory of shapes and members that point at each other, and now and then at nothing.
func falseShapes(random *rand.Rand) []byte {
	const shapes, size = 16, 4096
	var memory struct {
		shapes  [shapes]shape
		members [shapes]member
		words   [size / 8]uint64
	}
	odd := func(usual uint64) uint64 {
		return [...]uint64{usual, 0, 1<<64 - 1, 1 << 31, uint64(unsafe.Sizeof(memory)) - 4}[max(0, random.IntN(40)-35)]
	}
	aShape := func() address { return odd(random.Uint64N(shapes) * uint64(unsafe.Sizeof(shape{}))) }
	aWord := func() address { return odd(uint64(unsafe.Offsetof(memory.words)) + 8*random.Uint64N(size/16)) }
	for i := range shapes {
		memory.shapes[i] = shape{
			kind: shapeKind(random.IntN(16)), foreign: direction(random.IntN(64) / 60 * 3), apart: random.IntN(2) == 0, size: uint32(odd(1 << random.IntN(5))),
			count: uint32(odd(random.Uint64N(6))), spare: uint32(odd(9)), next: aWord(), element: aShape(), key: aShape(), slotBytes: uint32(odd(16)),
			members: odd(uint64(unsafe.Offsetof(memory.members)) + random.Uint64N(8)*uint64(unsafe.Sizeof(member{}))),
		}
		memory.members[i] = member{aShape(), aWord(), aWord(), uint32(odd(8)), memberOptions(random.IntN(8)), uint32(odd(0)), uint32(odd(3))}
	}
	for i := range memory.words {
		memory.words[i] = [...]uint64{0, odd(2), aWord()}[random.IntN(3)]
	}
	return unsafe.Slice((*byte)(unsafe.Pointer(&memory)), unsafe.Sizeof(memory))
}

// A guest may describe anything. The host must come back, by its meter if need be, and stay within the memory.
func FuzzFalseShapes(f *testing.F) {
	for seed, text := range []string{`1`, `"QQ=="`, `null`, `[[],[1.5],["a"]]`, `{"":{"":[true]},"1":"2"}`, `{"":1}`} {
		f.Add(uint64(seed), []byte(text))
	}
	f.Fuzz(func(t *testing.T, seed uint64, text []byte) {
		random := rand.New(rand.NewPCG(seed, 0))
		for range 300 {
			whole := append(falseShapes(random), "another's"...)
			memory, at := whole[:len(whole)-len("another's")], uint32(2048+8*random.IntN(100))
			var out []byte
			for _, convert := range []func(Meter){
				func(m Meter) { out, _ = Encode(nil, memory, m, 0, at, random.Uint32N(4)) },
				func(m Meter) { Decode(nil, memory, m, text, uint32(unsafe.Sizeof(shape{})), 0, at) },
			} {
				func() {
					defer func() {
						if reason := recover(); reason != nil && reason != (exhausted{}) {
							panic(reason)
						}
					}()
					convert(&budget{100_000})
				}()
			}
			if !bytes.HasSuffix(whole, []byte("another's")) || bytes.Contains(out, []byte("anot")) {
				t.Fatalf("the host went past the memory, and gave %q", out)
			}
		}
	})
}

// An address past the end of an array would be that of another object, which may be free.
func TestAnEmptyMapsHolePointsAtNoArray(t *testing.T) {
	const size = address(unsafe.Sizeof(shape{}))
	const text, list, table, number, root = size, 2 * size, 3 * size, 4 * size, 10 * size
	var memory [40]shape
	memory[list/size] = shape{kind: arrayKind, size: 16, count: 2, element: table}
	memory[table/size] = shape{kind: mapKind, size: 8, key: number, element: number}
	memory[number/size] = shape{kind: intKind, size: 8, spare: 2, next: 20 * size}
	out, done := Decode(nil, unsafe.Slice((*byte)(unsafe.Pointer(&memory)), unsafe.Sizeof(memory)), &budget{100_000}, []byte(`[{"1":2},{}]`), uint32(text), uint32(list), uint32(root))
	holes := unsafe.Slice((*hole)(unsafe.Pointer(unsafe.SliceData(out))), len(out)/int(unsafe.Sizeof(hole{})))
	if !done || len(holes) != 2 || holes[1].entries != (mapEntries{}) {
		t.Errorf("the holes are %+v", holes)
	}
}
