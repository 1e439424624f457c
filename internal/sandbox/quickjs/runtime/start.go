//go:build subgo

package runtime

const (
	stackBytes   = 512 << 10 // half of what the engine has. Plain recursion meets the host's limit first, which no script can catch
	reserveBytes = 2 << 20   // of heap, so that a usual call needn't grow the memory, or collect cycles
	bufferBytes  = 64 << 10
)

// script is at the memory's last page, where Link puts it, so that every guest has the same code.
type script struct {
	name, source address
	length       uint32
}

var handleCall value

//wasm:code 3f00
func memoryPages() uint32

//wasm:call _initialize
func initializeLibrary()

//wasm:call qjs_init
func initializeEngine() int32

//wasm:call qjs_get_context_ptr
func currentRealm() *realm

//wasm:call qjs_set_max_stack_size
func limitStack(uint32)

//wasm:call JS_RunGC
func collect(*engineState)

//wasm:call JS_GetGlobalObject
func globalObject(*realm) value

//wasm:call JS_GetPropertyStr
func getNamed(r *realm, of value, name address) value

//wasm:call JS_Eval
func evaluate(r *realm, source address, length uint32, name address, flags uint32) value

//wasm:export _initialize
func initialize() {
	s := at[script](memoryPages()<<16 - 12)
	initializeLibrary()
	initializeEngine()
	js = currentRealm()
	limitStack(stackBytes)
	growBuffer(bufferBytes)
	defineScans()
	setProperty(js, globalObject(js), cString("__tagalong_host"), newHost())
	trackRejections()
	const strictMode = 1 << 3 // as the language has every module run
	outcome := evaluate(js, s.source, s.length, s.name, strictMode)
	if outcome != exception {
		outcome = settle()
	}
	finish(outcome)
}

//wasm:export tagalong_manifest
func manifest() {
	finish(call(js, getNamed(js, globalObject(js), cString("__tagalong_manifest")), undefined, 0, nil))
	handleCall = getNamed(js, globalObject(js), cString("__tagalong_call"))
	collect(engine)
	engine.collectAt = engine.allocated + engine.allocated>>1 + reserveBytes/2
	forgetFreeBlocks()
	free(malloc(reserveBytes))
}

//wasm:export tagalong_call
func runCall() { finish(call(js, handleCall, undefined, 0, nil)) }

// finish fails the call if some JavaScript threw what the SDK couldn't catch.
func finish(outcome value) {
	if outcome == exception {
		fail(borrow(takeException(js)))
	}
}
