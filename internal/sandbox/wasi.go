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
}

// wasiParams has the parameters of all of WASI's functions. Each but proc_exit gives an i32.
var wasiParams = map[string]string{
	"args_get": "ii", "args_sizes_get": "ii", "environ_get": "ii", "environ_sizes_get": "ii", "clock_res_get": "ii", "clock_time_get": "iIi",
	"fd_advise": "iIIi", "fd_allocate": "iII", "fd_close": "i", "fd_datasync": "i", "fd_fdstat_get": "ii", "fd_fdstat_set_flags": "ii",
	"fd_fdstat_set_rights": "iII", "fd_filestat_get": "ii", "fd_filestat_set_size": "iI", "fd_filestat_set_times": "iIIi", "fd_pread": "iiiIi",
	"fd_prestat_get": "ii", "fd_prestat_dir_name": "iii", "fd_pwrite": "iiiIi", "fd_read": "iiii", "fd_readdir": "iiiIi", "fd_renumber": "ii",
	"fd_seek": "iIii", "fd_sync": "i", "fd_tell": "ii", "fd_write": "iiii", "path_create_directory": "iii", "path_filestat_get": "iiiii",
	"path_filestat_set_times": "iiiiIIi", "path_link": "iiiiiii", "path_open": "iiiiiIIii", "path_readlink": "iiiiii", "path_remove_directory": "iii",
	"path_rename": "iiiiii", "path_symlink": "iiiii", "path_unlink_file": "iii", "poll_oneoff": "iiii", "proc_exit": "i", "proc_raise": "i",
	"random_get": "ii", "sched_yield": "", "sock_accept": "iii", "sock_recv": "iiiiii", "sock_send": "iiiii", "sock_shutdown": "ii",
}

// wasiFunction has no call if WASI has no such function.
func wasiFunction(name string) hostFunction {
	params, known := wasiParams[name]
	switch implementation := wasi[name]; {
	case !known:
		return hostFunction{}
	case name == "proc_exit":
		return hostFunction{params, "", func(in *instance, a []uint64) { in.stop(fmt.Errorf("it exited with status %d", uint32(a[0]))) }}
	case implementation == nil:
		return hostFunction{params, "i", func(_ *instance, a []uint64) { a[0] = errnoNotSupported }}
	default:
		return hostFunction{params, "i", func(in *instance, a []uint64) { a[0] = implementation(in, a) }}
	}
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
			in.lastWords = appendUpTo(in.lastWords, text, 4*maxLogBytes)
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
		now = uint64(in.inv.Now.UnixNano())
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
