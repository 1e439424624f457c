package store

import "golang.org/x/sys/unix"

// birthTime is the time of a file's creation, which no copy can keep.
func birthTime(path string) (nanoseconds uint64, known bool) {
	var stat unix.Statx_t
	known = unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BTIME, &stat) == nil && stat.Mask&unix.STATX_BTIME != 0
	return uint64(stat.Btime.Sec)*1e9 + uint64(stat.Btime.Nsec), known
}
