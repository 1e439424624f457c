package amd64

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"

	"tagalong/internal/sandbox/wasm"
)

// A machine's addresses are, in order: a guard, the stack and the state, and all that a load or a store can name.
const (
	stackStart  = StackBytes
	memoryStart = stackStart + StackBytes
	reachBytes  = math.MaxUint32 + 1 + math.MaxInt32 + 1 + wasm.PageBytes
	stackEnd    = memoryStart - int(stateBytes)
)

// Host serves a guest. Its methods may panic to end the guest's call.
type Host interface {
	// Import runs the nth of the program's imports, which leaves its results in place of its arguments.
	Import(n int, args []uint64)
	// Grow makes so many bytes of the memory accessible, if it may.
	Grow(size int) bool
}

// Machine is one instance of a program. It runs one call at a time.
type Machine struct {
	*state
	program *Program
	code    []byte
	host    Host
	space   []byte
	args    []uint64
}

// NewMachine prepares to run a program, if Available. Its code must be executable, and stay so until Close.
func NewMachine(p *Program, code []byte, host Host) (*Machine, error) {
	if !Available() || len(p.Initial) > maxSlots {
		return nil, errors.New("this machine can't run the program")
	}
	space, err := unix.Mmap(-1, 0, memoryStart+reachBytes, unix.PROT_NONE, unix.MAP_PRIVATE|unix.MAP_ANON|unix.MAP_NORESERVE)
	if err != nil {
		return nil, fmt.Errorf("reserving a guest's addresses: %w", err)
	}
	m := &Machine{state: (*state)(unsafe.Pointer(&space[stackEnd])), program: p, code: code, host: host, space: space}
	if err := unix.Mprotect(space[stackStart:memoryStart], unix.PROT_READ|unix.PROT_WRITE); err != nil {
		m.Close()
		return nil, fmt.Errorf("making a guest's stack: %w", err)
	}
	keepPagesSmall(space)
	m.leave, _, _, m.copy, m.fill = routines()
	for _, v := range p.Initial {
		m.global(v).Set(v.Bits)
	}
	return m, nil
}

// Close frees the machine and its memory.
func (m *Machine) Close() { _ = unix.Munmap(m.space) }

// Memory is the guest's addresses, none of which is accessible at first. The host must keep exactly the memory's size so, which is under 2 GiB.
func (m *Machine) Memory() []byte { return m.space[memoryStart:] }

// Resize tells the guest the size of its memory.
func (m *Machine) Resize(size int) { m.size = uint64(size) }

// Global is a variable of a guest that isn't running, or is in the host.
type Global struct {
	bits *uint64
	mask uint64
}

// Get gives its bits.
func (g Global) Get() uint64 { return *g.bits & g.mask }

// Set changes its bits.
func (g Global) Set(bits uint64) { *g.bits = bits & g.mask }

func mask(t byte) uint64 {
	if isWide(t) {
		return math.MaxUint64
	}
	return math.MaxUint32
}

func (m *Machine) global(v Variable) Global {
	return Global{(*uint64)(unsafe.Add(unsafe.Pointer(m.state), slotOffset(v.Slot))), mask(v.Type)}
}

// Global finds an exported variable.
func (m *Machine) Global(name string) (Global, bool) {
	index, ok := m.program.Globals[name]
	if !ok {
		return Global{}, false
	}
	return m.global(m.program.Initial[index]), true
}

func address(b []byte) uint64 { return uint64(uintptr(unsafe.Pointer(unsafe.SliceData(b)))) }

// word is a word of the stack.
func (m *Machine) word(at uint64) *uint64 {
	return (*uint64)(unsafe.Pointer(&m.space[stackStart:stackEnd][at-address(m.space)-stackStart:][:8][0]))
}

// StackUsed is how deep the guest is, in bytes, while it is in the host.
func (m *Machine) StackUsed() int { return stackEnd - int(m.sp-address(m.space)) }

// ShrinkStack gives back all but so much of the stack's memory, between calls.
func (m *Machine) ShrinkStack(keep int) {
	_ = unix.Madvise(m.space[stackStart:memoryStart-keep], unix.MADV_DONTNEED)
}

// Call runs the function at some start. Args has room for its results too.
func (m *Machine) Call(start int32, args []uint64) (err error) {
	_, finish, _, _, _ := routines()
	bottom := address(m.space) + uint64(stackEnd-8*len(args)-16) // its return address
	m.sp = bottom - 8
	*m.word(m.sp), *m.word(bottom) = address(m.code)+uint64(start), uint64(finish)
	m.write(bottom, args)
	defer func() {
		if stop := recover(); stop != nil {
			err = m.explain(fmt.Errorf("%v", stop), *m.word(m.sp), m.sp+8)
		}
	}()
	for {
		switch resume(unsafe.Pointer(&m.space[memoryStart])); {
		case m.reason >= reasonCount:
			m.serve(int(m.reason - reasonCount))
		case m.reason == growing:
			m.grow()
		case m.reason == returned:
			m.read(bottom, args)
			return nil
		case m.reason != faulted:
			return m.explain(m.reason, *m.word(m.sp), m.sp+8)
		case m.address < address(m.Memory()):
			return stackOverflow // perhaps in a frame that is half made, which can't be walked
		default:
			return m.explain(outOfBounds, m.pc+1, m.sp)
		}
	}
}

// passed is the place of an argument or result of the call whose return address is at some word.
func (m *Machine) passed(returnAddress uint64, i int) *uint64 {
	if i == 0 {
		return &m.first
	}
	return m.word(returnAddress + 8*uint64(i))
}

func (m *Machine) read(returnAddress uint64, into []uint64) {
	for i := range into {
		into[i] = *m.passed(returnAddress, i)
	}
}

func (m *Machine) write(returnAddress uint64, values []uint64) {
	for i, bits := range values {
		*m.passed(returnAddress, i) = bits
	}
}

func (m *Machine) serve(n int) {
	t := &m.program.Imports[n].Type
	count := max(len(t.Params), len(t.Results), 1)
	m.args = slices.Grow(m.args[:0], count)[:count]
	for i, param := range t.Params {
		m.args[i] = *m.passed(m.sp, i) & mask(param)
	}
	m.host.Import(n, m.args)
	m.write(m.sp, m.args[:len(t.Results)])
}

func (m *Machine) grow() {
	before, after := m.size, m.size+uint64(uint32(m.first))*wasm.PageBytes
	if after < math.MaxInt32 && m.host.Grow(int(after)) {
		m.size, m.first = after, before/wasm.PageBytes
	} else {
		m.first = math.MaxUint32
	}
}

// explain adds the guest's stack to an error. The pc follows the instruction that was running in the frame at sp.
func (m *Machine) explain(cause error, pc, sp uint64) error {
	const maxFrames = 30
	var trace strings.Builder
	names := strings.Split(m.program.Names, "\n")
	for range maxFrames {
		offset := pc - 1 - address(m.code)
		next, _ := slices.BinarySearch(m.program.Starts, int32(offset)+1)
		if offset >= uint64(len(m.code)) || next == 0 {
			break
		}
		trace.WriteString("\n\t" + names[next-1])
		sp += uint64(m.program.Frames[next-1])
		pc, sp = *m.word(sp), sp+8
	}
	return fmt.Errorf("%w\nwasm stack trace:%s", cause, trace.String())
}
