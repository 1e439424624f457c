// Package abi is the host as the SDK sees it: the platform's imports in WebAssembly, and guesttest elsewhere.
package abi

import (
	"time"
	"unsafe"
)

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
	Opening // the first three together
)

// Text views bytes that will not change as a string.
func Text(b []byte) string { return unsafe.String(unsafe.SliceData(b), len(b)) }

// Page is part of a scan: a byte that says whether more may follow, then pairs of a key and a value.
type Page []byte

// Pair splits the first two items off some bytes that start with their lengths.
func Pair(b []byte) (first string, second, rest []byte) {
	_ = b[7]
	middle := 8 + (int(b[0]) | int(b[1])<<8 | int(b[2])<<16 | int(b[3])<<24)
	end := middle + (int(b[4]) | int(b[5])<<8 | int(b[6])<<16 | int(b[7])<<24)
	return Text(b[8:middle]), b[middle:end:end], b[end:]
}

// Request is guest.Request.
type Request struct {
	Endpoint, Method, Path, ContentType string
	Body                                []byte
	OnResponse                          string
	Context                             []byte
	GiveUpAfter                         time.Duration
	InOrder                             bool
}

// Lifetime is GiveUpAfter in milliseconds, rounded up.
func (r *Request) Lifetime() int64 {
	return r.GiveUpAfter.Milliseconds() + int64(min(r.GiveUpAfter%time.Millisecond, 1))
}

// Host serves one call. Times are Unix milliseconds. A method that passes a limit doesn't return.
type Host interface {
	Input(field Field) []byte
	Room(bytes int) []byte // zeroes, which last until the call ends
	CallerKind() uint32
	Now() int64
	SkippedTicks() int64
	Uint64() uint64 // random
	Config(name string) (json []byte, ok bool)
	Get(key string) (value []byte, ok bool)
	Count(key string) int64
	Scan(prefix, from string, limit int) Page
	ScanCounts(prefix, from string, limit int) Page
	Top(prefix string, limit int32) Page
	TopAfter(prefix string, skip, limit int32) Page
	CountAhead(prefix, key string, count int64, leastFirst bool) int32
	Rank(prefix, key string, leastFirst bool) int32
	Near(prefix string, lat, lon, radius int64, limit int32) Page
	Put(key string, value []byte)
	PutFor(key string, value []byte, lifetime int64)
	Delete(key string)
	Add(key string, n, expires int64) int64
	Send(function, group, method string, argument []byte)
	SendOr(function, group, method string, argument []byte, ifGone string)
	Request(r Request)
	SetTimer(name, method string, argument []byte, at, period int64)
	CancelTimer(name string)
	Log(line string)
}
