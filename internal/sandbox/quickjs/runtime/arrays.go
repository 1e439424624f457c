//go:build subgo

package runtime

//wasm:call 260
func setLengthOnce(r *realm, array *object, length value, flags uint32) int32

// setLength cuts an array. The engine walks the fields of one that has gaps while it deletes them, and skips some each time that it packs the rest.
//
//wasm:replace 260
func setLength(r *realm, array *object, length value, flags uint32) int32 {
	const longest = 1<<32 - 1
	fields := array.shape.count
	status := setLengthOnce(r, array, length, flags)
	for array.shape.count < fields {
		fields, length = array.shape.count, array.properties[0]
		array.properties[0] = newNumber(r, longest)
		setLengthOnce(r, array, length, 0)
		array.properties[0] = length
	}
	return status
}

// Node's sort only ever asks whether a later element goes before an earlier one. The engine asks both ways, and so orders ties
// otherwise under a comparator such as a > b ? -1 : 1. These have it ask as Node does.

// sortSlot is ValueSlot.
type sortSlot struct {
	_, _  value
	place int64
}

//wasm:call 1290
func orderEitherWay(a, b *sortSlot, sorting address) int32

//wasm:replace 1290
func order(a, b *sortSlot, sorting address) int32 {
	if a.place < b.place {
		return 0 - orderEitherWay(b, a, sorting)
	}
	return orderEitherWay(a, b, sorting)
}

//wasm:call 849
func orderTypedEitherWay(a, b *uint32, sorting address) int32

// orderTyped is for a typed array, of which it is given two indexes. There Node asks about the earlier element.
//
//wasm:replace 849
func orderTyped(a, b *uint32, sorting address) int32 {
	if *a > *b {
		return 0 - orderTypedEitherWay(b, a, sorting)
	}
	return orderTypedEitherWay(a, b, sorting)
}
