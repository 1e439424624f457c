package sandbox

import (
	"cmp"
	"encoding/binary"
	"math"
	"strings"
	"unicode/utf8"

	"tagalong/internal/call"
	"tagalong/internal/function"
)

// The names of version 1 of the guest ABI, which docs/internals/abi.md specifies.
const (
	abiModule        = "tagalong_v1"
	initializeExport = "_initialize"
	manifestExport   = "tagalong_manifest"
	callExport       = "tagalong_call"
)

// hostFunction is one import, with its types as wasm.Signature spells them. It leaves its result in args[0].
type hostFunction struct {
	params, results string
	call            func(in *instance, args []uint64)
}

var abi = map[string]hostFunction{
	"input":         {"i", "i", (*instance).input},
	"take":          {"i", "", (*instance).take},
	"caller_kind":   {"", "i", func(in *instance, a []uint64) { a[0], in.personal = uint64(in.inv.Caller.Kind), true }},
	"now":           {"", "I", func(in *instance, a []uint64) { a[0] = uint64(in.now().UnixMilli()) }},
	"skipped_ticks": {"", "I", func(in *instance, a []uint64) { a[0] = uint64(in.inv.SkippedTicks) }},
	"config":        {"ii", "i", (*instance).config},
	"random":        {"ii", "", func(in *instance, a []uint64) { in.fillRandom(in.bytes(a[0], a[1])) }},
	"seed":          {"ii", "", (*instance).seed},
	"get_value":     {"ii", "i", form(asValue).get},
	"scan_values":   {"iiiii", "i", form(asValue).scan},
	"put_value":     {"iiiiI", "", (*instance).putValue},
	"put_for":       {"iiiiI", "", (*instance).putFor},
	"count":         {"ii", "I", (*instance).count},
	"scan_counts":   {"iiiii", "i", form(asCount).scan},
	"top_counts":    {"iii", "i", (*instance).topCounts},
	"top_after":     {"iiii", "i", (*instance).topCountsAfter},
	"count_ahead":   {"iiiiIi", "i", (*instance).countAhead},
	"rank_count":    {"iiiii", "i", (*instance).rankCount},
	"near_values":   {"iiIIIi", "i", (*instance).nearValues},
	"add":           {"iiI", "I", func(in *instance, a []uint64) { in.add(a, 0) }},
	"add_for":       {"iiII", "I", func(in *instance, a []uint64) { in.add(a, int64(a[3])) }},
	"delete":        {"ii", "", func(in *instance, a []uint64) { in.delete(in.key(a[0], a[1])) }},
	"get":           {"ii", "i", form(asBytes).get},
	"scan":          {"iiiii", "i", form(asBytes).scan},
	"put":           {"iiiiI", "", (*instance).putBytes},
	"send":          {"iiiiiiii", "", func(in *instance, a []uint64) { in.record(in.message(a)) }},
	"send_or":       {"iiiiiiiiii", "", (*instance).sendOr},
	"request":       {"iiiiiiiiiiiiii", "", (*instance).request},
	"request_alone": {"iiiiiiiiiiiiiiI", "", (*instance).requestAlone},
	"set_timer":     {"iiiiiiII", "", (*instance).setTimer},
	"cancel_timer":  {"ii", "", (*instance).cancelTimer},
	"json_decode":   {"iiiii", "i", (*instance).decodeJSON},
	"json_encode":   {"iii", "i", (*instance).encodeJSON},
	"collate":       {"iiiii", "i", (*instance).collate},
	"log":           {"ii", "", func(in *instance, a []uint64) { in.print(in.bytes(a[0], a[1])); in.print([]byte{'\n'}) }},
	"result":        {"ii", "", (*instance).setResult},
	"fail":          {"ii", "", (*instance).refuse},
	"crash":         {"iiii", "", (*instance).crash},
}

func (in *instance) input(a []uint64) {
	fields := [...]string{in.inv.Code.Export, in.inv.Method, "", in.inv.Group.Function, in.inv.Group.Name, in.inv.Caller.ID}
	const argumentField, callerField, openingField = 2, 5, 6
	switch field := uint32(a[0]); {
	case field == openingField:
		in.pending = append(appendPair(in.pending[:0], in.inv.Code.Export, in.inv.Method), in.inv.Argument...)
	case field == argumentField:
		in.pending = append(in.pending[:0], in.inv.Argument...)
	case field < uint32(len(fields)):
		in.pending = append(in.pending[:0], fields[field]...)
		in.personal = in.personal || field == callerField
	default:
		in.fail("there is no input %d", field)
	}
	in.offer(a)
}

func (in *instance) config(a []uint64) {
	value := in.inv.Config.Get(in.key(a[0], a[1]), in.inv.Now)
	in.charge(stateFuel)
	in.pending, in.readConfig = append(in.pending[:0], value...), true
	if in.offer(a); value == nil {
		a[0] = math.MaxUint32
	}
}

// seed is random for a runtime's own hashing, which every call draws, and so doesn't keep watchers from sharing a run, nor a run from being blind.
func (in *instance) seed(a []uint64) {
	in.fill(in.bytes(a[0], a[1]), &in.hashing, cmp.Or(in.inv.HashSeed, ^in.inv.Seed))
}

func appendPair[T string | []byte](to []byte, first, second T) []byte {
	to = binary.LittleEndian.AppendUint32(to, uint32(len(first)))
	to = binary.LittleEndian.AppendUint32(to, uint32(len(second)))
	return append(append(to, first...), second...)
}

func (in *instance) message(a []uint64) function.Effect {
	to := call.Group{Function: in.publicName(a[0], a[1], "function"), Name: in.name(a[2], a[3], "group")}
	return function.Effect{
		Op: function.Send, To: to, Method: in.publicName(a[4], a[5], "method"),
		Value: in.copyOf(a[6], a[7], call.MaxArgumentBytes, "a message"),
	}
}

func (in *instance) setTimer(a []uint64) {
	name, method, period := in.name(a[0], a[1], "timer"), in.publicName(a[2], a[3], "method"), int64(a[7])
	if !in.methods[method].Write {
		in.fail("timer %q must call one of the function's writes, and %q is not one", name, method)
	}
	if period != 0 && period < minTimerPeriod.Milliseconds() {
		in.fail("timer %q may repeat every %v at most", name, minTimerPeriod)
	}
	in.record(function.Effect{
		Op: function.SetTimer, Key: name, Method: method, At: int64(a[6]), N: period,
		Value: in.copyOf(a[4], a[5], call.MaxArgumentBytes, "a timer's argument"),
	})
}

func (in *instance) cancelTimer(a []uint64) {
	in.record(function.Effect{Op: function.CancelTimer, Key: in.name(a[0], a[1], "timer")})
}

func (in *instance) setResult(a []uint64) {
	in.result = append(in.result[:0], in.bounded(a[0], a[1], call.MaxResultBytes, "the result")...)
}

// refuse lets the guest return by itself, which is much cheaper than unwinding it.
func (in *instance) refuse(a []uint64) {
	in.refusal = &call.Error{Code: call.FunctionError, Detail: clip(in.bytes(a[0], a[1]))}
}

// crash is refuse for a fault of the function's own, whose trace is not for its caller.
func (in *instance) crash(a []uint64) {
	in.refusal = crash(in.bytes(a[0], a[1]), in.bytes(a[2], a[3]))
}

// bytes gives a view of the guest's memory, and charges for its length.
func (in *instance) bytes(address, length uint64) []byte {
	from, to := uint64(uint32(address)), uint64(uint32(address))+uint64(uint32(length))
	if to > uint64(len(in.memory.Bytes())) {
		in.fail("the function passed the host bytes %d to %d, which lie outside its memory", from, to)
	}
	in.charge(int(to - from))
	return in.memory.Bytes()[from:to:to]
}

func (in *instance) bounded(address, length uint64, limit int, what string) []byte {
	if int(uint32(length)) > limit {
		in.fail("%s has %d bytes, and the limit is %d", what, uint32(length), limit)
	}
	return in.bytes(address, length)
}

// copyOf never gives nil, which the overlay would take for a deleted key.
func (in *instance) copyOf(address, length uint64, limit int, what string) []byte {
	return append([]byte{}, in.bounded(address, length, limit, what)...)
}

func (in *instance) key(address, length uint64) string {
	return string(in.bounded(address, length, maxKeyBytes, "a key"))
}

func (in *instance) name(address, length uint64, of string) string {
	name := string(in.bounded(address, length, call.MaxNameBytes, "a name"))
	if !validName(name) {
		in.fail("%q can't name a %s: use 1 to %d bytes of UTF-8", name, of, call.MaxNameBytes)
	}
	return name
}

func (in *instance) publicName(address, length uint64, of string) string {
	name := in.name(address, length, of)
	if strings.HasPrefix(name, "$") || strings.Contains(name, "/") {
		in.fail(`%q can't name a %s: it may not start with "$" or hold "/"`, name, of)
	}
	return name
}

func validName(name string) bool {
	return name != "" && len(name) <= call.MaxNameBytes && utf8.ValidString(name)
}
