package sandbox

import (
	"bytes"
	"slices"

	"github.com/tetratelabs/wazero/api"
)

// heldAnswers are what a guest may take. A Go guest's collector may let other goroutines run between a question and its take,
// so an answer is set aside for the goroutine that asked.
type heldAnswers struct {
	pending   []byte
	awaited   bool   // pending has some bytes, which a goroutine has yet to take
	asker     uint64 // that goroutine
	converted bool   // pending is JSON's. It may hold addresses that the collector can't see, so it doesn't keep

	aside      map[uint64][]byte // by goroutine. One that couldn't be kept is nil
	asideBytes int
}

// goroutineRegister finds, among a module's globals, the one in which Go keeps the running goroutine. It gives nil for other languages.
func goroutineRegister(globals []api.MutableGlobal) api.Global {
	const i32, i64 = api.ValueTypeI32, api.ValueTypeI64
	registers := []api.ValueType{i32, i64, i64, i64, i64, i64, i64, i32} // SP, CTXT, g, RET0 to RET3, PAUSE
	if !slices.EqualFunc(globals, registers, func(g api.MutableGlobal, t api.ValueType) bool { return g.Type() == t }) {
		return nil
	}
	return globals[2]
}

// offer answers with the length of the pending bytes.
func (in *instance) offer(a []uint64) {
	if in.goroutine != nil {
		in.asker, in.awaited, in.converted = in.goroutine.Get(), len(in.pending) > 0, false
		in.reclaim(in.asker)
	}
	in.charge(len(in.pending))
	a[0] = uint64(len(in.pending))
}

// setAside comes before each import, and saves an answer that another goroutine might replace. Its offer has paid for the copy.
func (in *instance) setAside() {
	if !in.awaited || in.goroutine.Get() == in.asker {
		return
	}
	if in.aside == nil {
		in.aside = map[uint64][]byte{}
	} else if len(in.aside) == maxGoroutines {
		in.fail("over %d goroutines have answers to take", maxGoroutines)
	}
	var kept []byte
	if size := in.asideBytes + len(in.pending); !in.converted && size <= maxAsideBytes {
		kept, in.asideBytes = bytes.Clone(in.pending), size
	}
	in.aside[in.asker], in.awaited = kept, false
}

// reclaim removes what was set aside for a goroutine.
func (h *heldAnswers) reclaim(goroutine uint64) (answer []byte, found bool) {
	if answer, found = h.aside[goroutine]; found {
		h.asideBytes -= len(answer)
		delete(h.aside, goroutine)
	}
	return answer, found
}

func (in *instance) take(a []uint64) {
	answer := in.pending
	if in.awaited = false; len(in.aside) > 0 {
		if own, found := in.reclaim(in.goroutine.Get()); own != nil {
			answer = own
		} else if found {
			in.fail("one goroutine has replaced another's answer, since this function has an earlier release's code: " +
				"give its folder the sdk/ of a new `tagalong init`, and deploy it again")
		}
	}
	copy(in.bytes(a[0], uint64(len(answer))), answer)
}
