package abi

import "unsafe"

// Platform is the Host of a deployed function.
type Platform struct{}

// Text views bytes that will not change as a string.
func Text(b []byte) string { return unsafe.String(unsafe.SliceData(b), len(b)) }

func take(length int32) []byte {
	b := make([]byte, length)
	hostTake(unsafe.Pointer(unsafe.SliceData(b)))
	return b
}

func (Platform) Input(field Field) []byte { return take(hostInput(field)) }
func (Platform) CallerKind() uint32       { return hostCallerKind() }
func (Platform) Now() int64               { return hostNow() }

func (Platform) Uint64() (n uint64) {
	hostRandom(unsafe.Pointer(&n), 8)
	return n
}

func (Platform) Get(key string) ([]byte, bool) {
	length := hostGet(key)
	if length < 0 {
		return nil, false
	}
	return take(length), true
}

func (Platform) Scan(prefix, from string, limit int) (page []Entry, more bool) {
	raw := take(hostScan(prefix, from, uint32(limit)))
	for rest := raw[1:]; len(rest) > 0; {
		keyEnd := 8 + length(rest)
		valueEnd := keyEnd + length(rest[4:])
		page = append(page, Entry{Text(rest[8:keyEnd]), rest[keyEnd:valueEnd:valueEnd]})
		rest = rest[valueEnd:]
	}
	return page, raw[0] != 0
}

func length(b []byte) int { return int(b[0]) | int(b[1])<<8 | int(b[2])<<16 | int(b[3])<<24 }

func (Platform) Put(key string, value []byte, expires int64) { hostPut(key, Text(value), expires) }
func (Platform) Delete(key string)                           { hostDelete(key) }
func (Platform) Add(key string, n int64) int64               { return hostAdd(key, n) }
func (Platform) CancelTimer(name string)                     { hostCancelTimer(name) }
func (Platform) Log(line string)                             { hostLog(line) }

func (Platform) Send(function, group, method string, argument []byte) {
	hostSend(function, group, method, Text(argument))
}

func (Platform) SetTimer(name, method string, argument []byte, at, period int64) {
	hostSetTimer(name, method, Text(argument), at, period)
}

// Finish gives the host a call's outcome.
func Finish(result []byte, err error) {
	if err != nil {
		hostFail(err.Error())
	} else {
		hostResult(Text(result))
	}
}
