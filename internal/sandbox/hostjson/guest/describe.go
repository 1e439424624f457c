//go:build ignore

package json

import (
	"internal/abi"
	"reflect"
	"slices"
	"strings"
	"time"
	"unsafe"
)

type address = unsafe.Pointer

// A description is a shape, and what only the guest needs to know of its type.
type description struct {
	shape
	typ       reflect.Type
	pointer   address // the type word of a pointer to it
	direct    bool    // an interface holds such a value itself, and not its address
	spares    address // the latest, kept for the collector to find
	allocated int     // how many those were
	methods
}

// An interfaceValue is the layout of any interface.
type interfaceValue struct{ typ, data address }

func typeWord(t reflect.Type) address { return (*interfaceValue)(address(&t)).data }

func (d *description) pointerTo(at address) any {
	return *(*any)(address(&interfaceValue{d.pointer, at}))
}

func (d *description) valueAt(at address) reflect.Value {
	return reflect.ValueOf(d.pointerTo(at)).Elem()
}

var (
	descriptions        = map[address]*description{}
	textShape, rawShape *description
	unionMembers        = []any{false, 0.0, "", []any{}, map[string]any{}, 0, int64(0)}
	standardFolder      = strings.Fields("bufio bytes compress context crypto encoding errors fmt hash internal io log math net os reflect regexp runtime sort strconv strings sync syscall text time unicode vendor")
)

//go:linkname typelinks reflect.typelinks
func typelinks() (sections []address, offsets [][]int32)

// Every call starts from the memory that initialization left, so what isn't studied now is studied in each call that uses it.
// The linker lists every unnamed type, which includes a pointer to each named one. Studying a struct fills the library's own caches too.
func init() {
	textShape, rawShape = describe(reflect.TypeFor[byte]()), describe(reflect.TypeFor[RawMessage]())
	textShape.replenish(2 << 10)
	const plenty = 4000 // so that a large library can't swell the snapshot
	sections, offsets := typelinks()
	for i, section := range sections {
		for _, offset := range offsets[i] {
			t := reflect.TypeOf(*(*any)(address(&interfaceValue{typ: unsafe.Add(section, offset)})))
			if likelyData(t) && (len(descriptions) < plenty || strings.Contains(t.String(), "main.")) {
				if describe(t); t.Kind() != reflect.Pointer {
					describe(reflect.PointerTo(t))
				}
			}
		}
	}
}

// likelyData passes over the thousands of types that are the standard library's own business.
func likelyData(t reflect.Type) bool {
	if folder, _, _ := strings.Cut(t.PkgPath(), "/"); folder != "" {
		return !slices.Contains(standardFolder, folder) && folder != "go" && t.Kind() != reflect.Func || t == reflect.TypeFor[time.Time]() || t == rawShape.typ
	}
	switch t.Kind() {
	case reflect.Pointer, reflect.Slice, reflect.Map:
		return likelyData(t.Elem())
	case reflect.Struct:
		return t.NumField() == 0 || t.Field(0).IsExported() && t.Field(0).Name != "F" // which begins a closure
	}
	return t.Kind() != reflect.Func && t.Kind() != reflect.Chan && t.Kind() != reflect.Array
}

func describe(t reflect.Type) *description {
	if d := descriptions[typeWord(t)]; d != nil {
		return d
	}
	d := &description{typ: t, pointer: typeWord(reflect.PointerTo(t))}
	descriptions[typeWord(t)] = d
	d.size, d.kind = uint32(t.Size()), kindOf(t)
	d.apart = (*abi.Type)(typeWord(t)).Pointers() // or one live value would keep alive all that its neighbours point to
	if d.size == 8 && t.Kind() != reflect.Interface {
		zero := reflect.Zero(t).Interface()
		d.direct = (*interfaceValue)(address(&zero)).data == nil
	}
	if d.kind != rawKind && d.kind != timeKind {
		d.foreign = ownMethods(t)
	}
	switch d.kind {
	case 0:
		d.foreign = inDecoding | inEncoding
	case pointerKind:
		// A method is found through the pointer and through what it points to alike, but for these.
		if d.element = address(describe(t.Elem())); t.Name() != "" || t.Elem().Name() == "" && t.NumMethod() > 0 {
			d.foreign = inDecoding | inEncoding
		}
	case arrayKind:
		d.count, d.element = uint32(t.Len()), address(describe(t.Elem()))
	case sliceKind:
		d.element = address(describe(t.Elem()))
	case mapKind:
		key := describe(t.Key())
		d.key, d.element = address(key), address(describe(t.Elem()))
		d.layOutSlots(t.Key(), t.Elem())
		if d.foreign |= key.foreign; key.kind != stringKind && key.kind != intKind && key.kind != uintKind {
			d.foreign = inDecoding | inEncoding
		}
	case structKind:
		d.setMembers(d.fields())
	case unionKind:
		var members []member
		for _, example := range unionMembers {
			t := reflect.TypeOf(example)
			members = append(members, member{shape: address(describe(t)), offset: uint32(uintptr(typeWord(t)))})
		}
		d.setMembers(members)
	}
	if t == numberType || d.kind == bytesKind && ownMethods(t.Elem()) != 0 {
		d.foreign = inDecoding | inEncoding
	}
	if d.foreign != 0 || d.kind == timeKind {
		d.findMethods()
		typeEncoder(t)
	}
	return d
}

// layOutSlots lays out a struct of a key and a value. A map keeps one of more than 128 bytes elsewhere.
func (d *description) layOutSlots(key, value reflect.Type) {
	round := func(size uintptr, unit int) uintptr { return (size + uintptr(unit) - 1) &^ (uintptr(unit) - 1) }
	if offset := round(key.Size(), value.Align()); value.Size() <= 128 {
		d.valueOffset, d.slotBytes = uint32(offset), uint32(round(offset+max(1, value.Size()), max(key.Align(), value.Align())))
	}
}

func (d *description) setMembers(all []member) {
	d.members, d.count = address(unsafe.SliceData(all)), uint32(len(all))
}

// kindOf gives zero for a type that the host can't even tell to be empty.
func kindOf(t reflect.Type) shapeKind {
	switch k := t.Kind(); {
	case t == reflect.TypeFor[RawMessage]():
		return rawKind
	case t == reflect.TypeFor[time.Time]():
		return timeKind
	case k >= reflect.Int && k <= reflect.Int64:
		return intKind
	case k >= reflect.Uint && k <= reflect.Uintptr:
		return uintKind
	case k == reflect.Slice && t.Elem().Kind() == reflect.Uint8:
		return bytesKind
	case k == reflect.Interface && t.NumMethod() > 0:
		return 0
	}
	return [reflect.UnsafePointer + 1]shapeKind{
		reflect.Bool: boolKind, reflect.Float32: floatKind, reflect.Float64: floatKind, reflect.String: stringKind, reflect.Pointer: pointerKind,
		reflect.Slice: sliceKind, reflect.Array: arrayKind, reflect.Struct: structKind, reflect.Map: mapKind, reflect.Interface: unionKind,
	}[t.Kind()]
}

// fields takes the library's own word for which fields a struct has. One that the host has no rule for makes the struct foreign.
func (d *description) fields() (members []member) {
	for _, f := range cachedTypeFields(d.typ).list {
		m := member{
			name: address(unsafe.StringData(f.name)), nameBytes: uint32(len(f.name)),
			label: address(unsafe.StringData(f.nameEscHTML)), labelBytes: uint32(len(f.nameEscHTML)),
		}
		field := reflect.StructField{Type: d.typ}
		for _, i := range f.index {
			if field.Type.Kind() == reflect.Pointer {
				d.foreign = inDecoding | inEncoding
				return nil
			}
			field = field.Type.Field(i)
			m.offset += uint32(field.Offset)
		}
		of := describe(field.Type)
		m.shape = address(of)
		if !field.IsExported() || f.quoted && (of.foreign != 0 || of.kind != intKind && of.kind != uintKind) {
			d.foreign = inDecoding | inEncoding
		}
		if (f.omitEmpty || f.omitZero) && of.kind == 0 || f.isZero != nil && of.kind != timeKind {
			d.foreign |= inEncoding
		}
		for option, set := range map[memberOptions]bool{omittedIfEmpty: f.omitEmpty, omittedIfZero: f.omitZero, inQuotes: f.quoted} {
			if set {
				m.options |= option
			}
		}
		members = append(members, m)
	}
	return members
}

// describing is above zero while some descriptions are half made. A goroutine that the collector lets run meanwhile must use the library.
var describing int

// descriptionOf describes the type of a value that isn't nil.
func descriptionOf(v any) *description {
	word := (*interfaceValue)(address(&v)).typ
	if word != latest.word {
		d := descriptions[word]
		if d == nil {
			describing++
			d = describe(reflect.TypeOf(v))
			describing--
		}
		latest.word, latest.description = word, d
	}
	return latest.description
}

// latest saves a loop over stored values a twentieth of its time.
var latest struct {
	word        address
	description *description
}
