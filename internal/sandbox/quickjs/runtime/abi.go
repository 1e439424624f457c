//go:build subgo

package runtime

// The imports that docs/internals/abi.md specifies.

//wasm:import tagalong_v1 input
func input(field uint32) uint32

//wasm:import tagalong_v1 take
func take(to address)

//wasm:import tagalong_v1 caller_kind
func callerKind() uint32

//wasm:import tagalong_v1 now
func now() int64

//wasm:import tagalong_v1 skipped_ticks
func skippedTicks() int64

//wasm:import tagalong_v1 config
func config(name, nameBytes uint32) int32

//wasm:import tagalong_v1 random
func random(to, length uint32)

//wasm:import tagalong_v1 get_value
func getValue(key, keyBytes uint32) int32

//wasm:import tagalong_v1 scan_values
func scanValues(prefix, prefixBytes, from, fromBytes, limit uint32) uint32

//wasm:import tagalong_v1 scan_counts
func scanCounts(prefix, prefixBytes, from, fromBytes, limit uint32) uint32

//wasm:import tagalong_v1 put_value
func putValue(key, keyBytes, json, jsonBytes uint32, expires int64)

//wasm:import tagalong_v1 put_for
func putFor(key, keyBytes, json, jsonBytes uint32, lifetime int64)

//wasm:import tagalong_v1 delete
func deleteKey(key, keyBytes uint32)

//wasm:import tagalong_v1 add_for
func add(key, keyBytes uint32, n, expires int64) int64

//wasm:import tagalong_v1 count
func count(key, keyBytes uint32) int64

//wasm:import tagalong_v1 send
func send(function, functionBytes, group, groupBytes, method, methodBytes, json, jsonBytes uint32)

//wasm:import tagalong_v1 send_or
func sendOr(function, functionBytes, group, groupBytes, method, methodBytes, json, jsonBytes, ifGone, ifGoneBytes uint32)

//wasm:import tagalong_v1 set_timer
func setTimer(name, nameBytes, method, methodBytes, json, jsonBytes uint32, at, period int64)

//wasm:import tagalong_v1 cancel_timer
func cancelTimer(name, nameBytes uint32)

//wasm:import tagalong_v1 log
func log(line, lineBytes uint32)

//wasm:import tagalong_v1 result
func result(json, jsonBytes uint32)

//wasm:import tagalong_v1 fail
func fail(message, messageBytes uint32)

//wasm:import tagalong_v1 crash
func crash(message, messageBytes, trace, traceBytes uint32)

//wasm:import tagalong_v1 top_counts
func topCounts(prefix, prefixBytes uint32, limit int32) uint32

//wasm:import tagalong_v1 rank_count
func rankCount(prefix, prefixBytes, key, keyBytes uint32, leastFirst bool) uint32

//wasm:import tagalong_v1 top_after
func topAfter(prefix, prefixBytes uint32, skip, limit int32) uint32

//wasm:import tagalong_v1 count_ahead
func countAhead(prefix, prefixBytes, key, keyBytes uint32, count int64, leastFirst bool) uint32

//wasm:import tagalong_v1 near_values
func nearValues(prefix, prefixBytes uint32, lat, lon, radius int64, limit int32) uint32

//wasm:import tagalong_v1 collate
func collate(a, aBytes, b, bBytes, options uint32) int32
