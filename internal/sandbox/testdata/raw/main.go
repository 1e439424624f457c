// Command raw uses the imports put and get, to which a counter is eight bytes, as modules of the first release do.
package main

import (
	"strconv"
	"unsafe"

	"tagalong/guest"
)

//go:wasmimport tagalong_v1 put
func put(key, value string, expires int64)

//go:wasmimport tagalong_v1 get
func get(key string) int32

//go:wasmimport tagalong_v1 take
func take(to unsafe.Pointer)

//go:wasmimport tagalong_v1 add
func add(key string, n int64) int64

var _ = guest.Define("raw", guest.Strict).Write("start", guest.NoPlayers, func(c *guest.Call) ([]byte, error) {
	put("k", string(c.Argument()), c.Now().UnixMilli()+1000)
	add("k", 1)
	value := make([]byte, get("k"))
	take(unsafe.Pointer(&value[0]))
	return strconv.AppendQuote(nil, string(value)), nil
}).Read("size", guest.NoPlayers, func(*guest.Call) ([]byte, error) { return strconv.AppendInt(nil, int64(get("k")), 10), nil })

func main() {}
