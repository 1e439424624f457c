package abi

import "unsafe"

// Platform is the Host of a deployed function.
//
// Go's allocator costs a small call more than all its own work, and writes to many pages, which the platform
// must then restore. So bytes come from here while they fit. None is ever given back: the next call starts afresh.
type Platform struct {
	argument []byte // until it is first asked for
	used     int
	room     [32 << 10]byte
}

// Open begins a call, and says which it is.
func (p *Platform) Open() (export, method string) {
	export, name, argument := Pair(p.take(hostInput(Opening)))
	p.argument = argument
	return export, Text(name)
}

func (p *Platform) Room(bytes int) []byte {
	from, to := p.used, p.used+bytes
	if uint(bytes) > uint(len(p.room)-from) {
		return make([]byte, bytes)
	}
	p.used = to
	return p.room[from:to:to]
}

func (p *Platform) take(length int32) []byte {
	b := p.Room(int(length))
	if length > 0 {
		hostTake(unsafe.Pointer(unsafe.SliceData(b)))
	}
	return b
}

func (p *Platform) Input(field Field) []byte {
	if argument := p.argument; field == Argument && argument != nil {
		p.argument = nil // the handler may change it
		return argument
	}
	return p.take(hostInput(field))
}

func (*Platform) CallerKind() uint32  { return hostCallerKind() }
func (*Platform) SkippedTicks() int64 { return hostSkippedTicks() }
func (*Platform) Now() int64          { return hostNow() }

func (*Platform) Uint64() (n uint64) {
	hostRandom(unsafe.Pointer(&n), 8)
	return n
}

// Randomize fills the runtime's own generator from the call's randomness.
func Randomize(b []byte) { hostSeed(unsafe.Pointer(unsafe.SliceData(b)), uint32(len(b))) }

func (p *Platform) Get(key string) ([]byte, bool) {
	length := hostGet(key)
	if length < 0 {
		return nil, false
	}
	return p.take(length), true
}

func (p *Platform) Scan(prefix, from string, limit int) Page {
	return p.take(hostScan(prefix, from, uint32(limit)))
}

func (p *Platform) ScanCounts(prefix, from string, limit int) Page {
	return p.take(hostScanCounts(prefix, from, uint32(limit)))
}

func (*Platform) Count(key string) int64       { return hostCount(key) }
func (*Platform) Put(key string, value []byte) { hostPut(key, Text(value), 0) }
func (*Platform) PutFor(key string, value []byte, lifetime int64) {
	hostPutFor(key, Text(value), lifetime)
}
func (*Platform) Delete(key string)                      { hostDelete(key) }
func (*Platform) Add(key string, n, expires int64) int64 { return hostAdd(key, n, expires) }
func (*Platform) CancelTimer(name string)                { hostCancelTimer(name) }
func (*Platform) Log(line string)                        { hostLog(line) }

func (*Platform) Send(function, group, method string, argument []byte) {
	hostSend(function, group, method, Text(argument))
}

func (*Platform) SetTimer(name, method string, argument []byte, at, period int64) {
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
