package sandbox

import (
	"encoding/binary"
	"fmt"
	"time"
)

const wasiModule = "wasi_snapshot_preview1"

const (
	errnoSuccess      = 0
	errnoBadFile      = 8
	errnoNotSupported = 52
)

// wasi is as much of WASI as language runtimes need to start, print and crash. The rest answers errnoNotSupported.
// Each function gives an errno.
var wasi = map[string]func(in *instance, a []uint64) uint64{
	"args_get":          succeed,
	"args_sizes_get":    noStrings,
	"environ_get":       succeed,
	"environ_sizes_get": noStrings,
	"sched_yield":       succeed,
	"fd_prestat_get":    func(*instance, []uint64) uint64 { return errnoBadFile },
	"fd_write":          fdWrite,
	"clock_time_get":    clockTimeGet,
	"poll_oneoff":       pollOneoff,
	"random_get": func(in *instance, a []uint64) uint64 {
		in.fillRandom(in.bytes(a[0], a[1]))
		return errnoSuccess
	},
	"proc_exit": func(in *instance, a []uint64) uint64 {
		in.stop(fmt.Errorf("it exited with status %d", uint32(a[0])))
		return errnoSuccess
	},
}

func succeed(*instance, []uint64) uint64 { return errnoSuccess }

func noStrings(in *instance, a []uint64) uint64 {
	clear(in.bytes(a[0], 4))
	clear(in.bytes(a[1], 4))
	return errnoSuccess
}

func fdWrite(in *instance, a []uint64) uint64 {
	const stdout, stderr = 1, 2
	fd, written := uint32(a[0]), 0
	if fd != stdout && fd != stderr {
		return errnoBadFile
	}
	for i := range uint64(uint32(a[2])) {
		in.charge(hostCallFuel)
		vector := in.bytes(a[1]+8*i, 8)
		text := in.bytes(uint64(binary.LittleEndian.Uint32(vector)), uint64(binary.LittleEndian.Uint32(vector[4:])))
		if in.print(text); fd == stderr {
			in.noteLastWords(text)
		}
		written += len(text)
	}
	binary.LittleEndian.PutUint32(in.bytes(a[3], 4), uint32(written))
	return errnoSuccess
}

// clockTimeGet gives the call's time, or a monotonic clock that moves only when read.
func clockTimeGet(in *instance, a []uint64) uint64 {
	const realtime = 0
	in.ticks += uint64(time.Microsecond)
	now := in.ticks
	if uint32(a[0]) == realtime {
		now = uint64(in.now().UnixNano())
	}
	binary.LittleEndian.PutUint64(in.bytes(a[2], 8), now)
	return errnoSuccess
}

// pollOneoff never waits. It moves the guest's clock on and reports no event, so a sleep only burns fuel.
func pollOneoff(in *instance, a []uint64) uint64 {
	in.ticks += uint64(time.Millisecond)
	clear(in.bytes(a[3], 4))
	return errnoSuccess
}
