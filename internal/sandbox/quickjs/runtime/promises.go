//go:build subgo

package runtime

// A call ends as a program does under Node: its pending jobs run, and it fails if a promise is then rejected and unhandled.

// rejected holds each such promise, and then its reason. Both turn undefined once it is handled.
var rejected *object

//wasm:call JS_SetHostPromiseRejectionTracker
func setRejectionTracker(e *engineState, tracker uint32, opaque address)

//wasm:call JS_ExecutePendingJob
func runJob(e *engineState, ranIn address) int32

//wasm:call JS_Throw
func throw(*realm, value) value

func trackRejections() {
	rejected = newArray(2)
	setRejectionTracker(engine, functionPointer(noteRejection), 0)
}

func noteRejection(_ *realm, promise, reason value, handled bool, _ address) {
	if !handled {
		rejected.push(retain(js, promise))
		rejected.push(retain(js, reason))
		return
	}
	for n := rejected.length; n > 0; n -= 2 {
		if rejected.elements[n-2] == promise {
			release(js, promise)
			release(js, rejected.elements[n-1])
			rejected.elements[n-2], rejected.elements[n-1] = undefined, undefined
			return
		}
	}
}

// settle runs the pending jobs, and throws the reason of the first rejection that is still unhandled.
func settle() value {
	for ran := int32(1); ran != 0; {
		if ran = runJob(engine, addressOf(&scratch)); ran < 0 {
			return exception
		}
	}
	for n := uint32(0); n < rejected.length; n += 2 {
		if rejected.elements[n] != undefined {
			return throw(js, retain(js, rejected.elements[n+1]))
		}
	}
	return undefined
}

func hostSettle(*realm, value, uint32, *values) value { return settle() }
