// Package abi is the host as the SDK sees it: the platform's imports in WebAssembly, and guesttest elsewhere.
package abi

// Field is one of a call's inputs.
type Field uint32

// The inputs, numbered as in the ABI.
const (
	Export Field = iota
	Method
	Argument
	Function
	Group
	CallerID
)

// Entry is one key and its value.
type Entry struct {
	Key   string
	Value []byte
}

// Host serves one call. Times are Unix milliseconds. A method that passes a limit doesn't return.
type Host interface {
	Input(field Field) []byte
	CallerKind() uint32
	Now() int64
	Uint64() uint64 // random
	Get(key string) (value []byte, ok bool)
	Scan(prefix, from string, limit int) (page []Entry, more bool)
	Put(key string, value []byte, expires int64)
	Delete(key string)
	Add(key string, n int64) int64
	Send(function, group, method string, argument []byte)
	SetTimer(name, method string, argument []byte, at, period int64)
	CancelTimer(name string)
	Log(line string)
}
