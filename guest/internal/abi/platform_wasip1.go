package abi

import "unsafe"

// Platform is the Host of a deployed function.
//
// Go's allocator costs a small call more than all its own work, and writes to many pages, which the platform
// must then restore. So bytes come from here while they fit. None is ever given back: the next call starts afresh.
type Platform struct {
	argument []byte // until it is first asked for
	used     int
	asked    int // how many answers the host has held
	room     [32 << 10]byte
}

// Open begins a call, and says which it is.
func (p *Platform) Open() (export, method string) {
	export, name, argument := Pair(p.take(func() int32 { return hostInput(Opening) }))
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

// take copies in the answer whose length ask gives, or gives nil if there is none.
// The host holds only one, and an allocation may start the collector, which lets other goroutines ask for theirs.
func (p *Platform) take(ask func() int32) []byte {
	for b := []byte{}; ; {
		p.asked++
		mine, length := p.asked, int(ask())
		if length < 0 {
			return nil
		}
		if length > len(b) {
			b = p.Room(length)
		}
		if p.asked == mine {
			if length > 0 {
				hostTake(unsafe.Pointer(unsafe.SliceData(b)))
			}
			return b[:length:length]
		}
	}
}

func (p *Platform) Input(field Field) []byte {
	if argument := p.argument; field == Argument && argument != nil {
		p.argument = nil // the handler may change it
		return argument
	}
	return p.take(func() int32 { return hostInput(field) })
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

func (p *Platform) Config(name string) ([]byte, bool) {
	value := p.take(func() int32 { return hostConfig(name) })
	return value, value != nil
}

func (p *Platform) Get(key string) ([]byte, bool) {
	value := p.take(func() int32 { return hostGet(key) })
	return value, value != nil
}

func (p *Platform) Scan(prefix, from string, limit int) Page {
	return p.take(func() int32 { return hostScan(prefix, from, uint32(limit)) })
}

func (p *Platform) ScanCounts(prefix, from string, limit int) Page {
	return p.take(func() int32 { return hostScanCounts(prefix, from, uint32(limit)) })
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
