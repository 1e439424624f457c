package amd64

import "unsafe"

// StackBytes is the size of a guest's native stack, and of the guard under it.
const StackBytes = 8 << 20

// maxSlots has room for a module's globals, the meter's and the pinned.
const maxSlots = 1016

// state is what a guest's code and the host share. It ends where the guest's memory begins, so that one register leads to both.
// What the code uses most is last, where displacements are short.
type state struct {
	hostSP, hostBP uint64
	// The guest, while it has left.
	sp, pc, address uint64 // the last two are of a fault
	first           uint64 // argument or result
	reason          reason
	registers       [8]uint64
	vectors         [7]uint64
	pinned          [2]uint64
	leave           uintptr

	globals    [maxSlots]uint64 // backwards
	size       uint64           // of the memory
	copy, fill uintptr
}

const (
	stateBytes  = unsafe.Sizeof(state{})
	leaveOffset = unsafe.Offsetof(state{}.leave)
	sizeOffset  = unsafe.Offsetof(state{}.size)
	copyOffset  = unsafe.Offsetof(state{}.copy)
	fillOffset  = unsafe.Offsetof(state{}.fill)
)

// slotOffset says where a global is kept. The first slots are for those that are in registers while the guest runs.
func slotOffset(slot int) uintptr {
	if slot < len(pinned) {
		return unsafe.Offsetof(state{}.pinned) + 8*uintptr(slot)
	}
	return sizeOffset - 8*uintptr(1+slot-len(pinned))
}

func stateField(offset uintptr) operand { return base.plus(int(offset) - int(stateBytes)) }

// A reason says why a guest has left its code. From reasonCount on, it calls an import.
type reason int64

const (
	returned reason = iota
	growing
	faulted
	outOfBounds
	stackOverflow
	unreachable
	divisionByZero
	integerOverflow
	notANumber
	badIndex
	badSignature
	reasonCount
)

func (r reason) Error() string {
	return "wasm error: " + [...]string{
		outOfBounds: "out of bounds memory access", stackOverflow: "stack overflow", unreachable: "unreachable",
		divisionByZero: "integer divide by zero", integerOverflow: "integer overflow", notANumber: "invalid conversion to integer",
		badIndex: "invalid table access", badSignature: "indirect call type mismatch",
	}[r]
}
