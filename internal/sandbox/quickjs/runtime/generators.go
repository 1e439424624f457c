//go:build subgo

package runtime

// Once an async generator has ended, the engine answers one of the requests that wait for it, and leaves the rest waiting for good.

// asyncGenerator is JSAsyncGeneratorData.
type asyncGenerator struct {
	_        address
	state    uint32
	_        [64]uint8
	requests link
}

//wasm:call 758
func resumeOnce(*realm, *asyncGenerator)

//wasm:replace 758
func resume(r *realm, g *asyncGenerator) {
	resumeOnce(r, g)
	answerIfEnded(r, g)
}

func answerIfEnded(r *realm, g *asyncGenerator) {
	const ended = 5
	for g.state == ended && addressOf(g.requests.next) != addressOf(&g.requests) {
		resumeOnce(r, g)
	}
}

//wasm:call 764
func afterAwaitOnce(r *realm, this value, count uint32, a *values, kind uint32, generator *values) value

// afterAwait runs when what a generator awaits has settled, which may be the value of a request to return.
//
//wasm:replace 764
func afterAwait(r *realm, this value, count uint32, a *values, kind uint32, generator *values) value {
	outcome := afterAwaitOnce(r, this, count, a, kind, generator)
	answerIfEnded(r, at[asyncGenerator](generator[0].object().capacity))
	return outcome
}
