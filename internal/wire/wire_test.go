package wire

import (
	"math/rand/v2"
	"reflect"
	"testing"
)

// everything has a field for each way to code one.
type everything struct {
	Small    uint8
	Large    uint64
	Signed   int64
	Word     uint32
	Double   uint64
	Yes, No  bool
	Data     []byte
	Text     string
	Children []leaf
	Maybe    *leaf
}

type leaf struct{ Name string }

func (l *leaf) Code(c *Coder) { String(c, &l.Name) }

func (e *everything) Code(c *Coder) {
	Uint(c, &e.Small)
	Uint(c, &e.Large)
	Int(c, &e.Signed)
	Fixed32(c, &e.Word)
	Fixed64(c, &e.Double)
	Flags(c, &e.Yes, &e.No)
	Bytes(c, &e.Data)
	String(c, &e.Text)
	Slice(c, &e.Children)
	Optional(c, &e.Maybe)
}

func random(r *rand.Rand) *everything {
	number := func() uint64 { return r.Uint64() >> r.IntN(65) }
	e := &everything{
		Small: uint8(number()), Large: number(), Signed: int64(r.Uint64()) >> r.IntN(64), Word: r.Uint32(), Double: number(),
		Yes: r.IntN(2) == 0, No: r.IntN(2) == 0, Data: make([]byte, r.IntN(200)), Text: string(rune(r.IntN(1000))),
	}
	for range r.IntN(3) * 40 {
		e.Children = append(e.Children, leaf{e.Text})
	}
	if r.IntN(2) == 0 {
		e.Maybe = &leaf{e.Text}
	}
	return e
}

func TestOnlyAWholeEncodingDecodes(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	for range 300 {
		want, got := random(r), new(everything)
		data := Encode(want)
		if err := Decode(data, got); err != nil || !reflect.DeepEqual(got, want) {
			t.Fatalf("%+v came back as %+v, %v", want, got, err)
		}
		for n := range data {
			if Decode(data[:n], new(everything)) == nil {
				t.Fatalf("%d bytes of %d decode", n, len(data))
			}
		}
		if Decode(append(data, 0), new(everything)) == nil {
			t.Fatal("a byte too many decodes")
		}
	}
}

func TestAFalseCountTakesNoMemory(t *testing.T) {
	data := Encode(new(everything))
	data = append(data[:len(data)-2], 0xff, 0xff, 0xff, 0xff, 0xff, 0x7f)
	var e everything
	if err := Decode(data, &e); err == nil || cap(e.Children) > 1000 {
		t.Errorf("got room for %d children, and %v", cap(e.Children), err)
	}
}

func FuzzDecode(f *testing.F) {
	r := rand.New(rand.NewPCG(2, 2))
	for range 5 {
		f.Add(Encode(random(r)))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var first, second everything
		if Decode(data, &first) != nil {
			return
		}
		if err := Decode(Encode(&first), &second); err != nil || !reflect.DeepEqual(first, second) {
			t.Fatalf("%+v came back as %+v, %v", first, second, err)
		}
	})
}
