package abi

import "unsafe"

// A string parameter is passed as its address and length.

//go:wasmimport tagalong_v1 input
func hostInput(field Field) int32

//go:wasmimport tagalong_v1 take
//go:noescape
func hostTake(to unsafe.Pointer)

//go:wasmimport tagalong_v1 caller_kind
func hostCallerKind() uint32

//go:wasmimport tagalong_v1 now
func hostNow() int64

//go:wasmimport tagalong_v1 skipped_ticks
func hostSkippedTicks() int64

//go:wasmimport tagalong_v1 random
//go:noescape
func hostRandom(to unsafe.Pointer, length uint32)

//go:wasmimport tagalong_v1 seed
//go:noescape
func hostSeed(to unsafe.Pointer, length uint32)

//go:wasmimport tagalong_v1 config
func hostConfig(name string) int32

//go:wasmimport tagalong_v1 get_value
func hostGet(key string) int32

//go:wasmimport tagalong_v1 count
func hostCount(key string) int64

//go:wasmimport tagalong_v1 scan_counts
func hostScanCounts(prefix, from string, limit uint32) int32

//go:wasmimport tagalong_v1 scan_values
func hostScan(prefix, from string, limit uint32) int32

//go:wasmimport tagalong_v1 put_value
func hostPut(key, value string, expires int64)

//go:wasmimport tagalong_v1 put_for
func hostPutFor(key, value string, lifetime int64)

//go:wasmimport tagalong_v1 delete
func hostDelete(key string)

//go:wasmimport tagalong_v1 add_for
func hostAdd(key string, n, expires int64) int64

//go:wasmimport tagalong_v1 send
func hostSend(function, group, method, argument string)

//go:wasmimport tagalong_v1 set_timer
func hostSetTimer(name, method, argument string, at, period int64)

//go:wasmimport tagalong_v1 cancel_timer
func hostCancelTimer(name string)

//go:wasmimport tagalong_v1 log
func hostLog(line string)

//go:wasmimport tagalong_v1 result
func hostResult(result string)

//go:wasmimport tagalong_v1 fail
func hostFail(reason string)
