package store

import "golang.org/x/sys/unix"

// fileBirth prefers the time of a file's creation, which no copy can keep, to its inode, which a new file often inherits.
func fileBirth(path string) uint64 {
	var stat unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BTIME, &stat) != nil || stat.Mask&unix.STATX_BTIME == 0 {
		return inode(path)
	}
	return uint64(stat.Btime.Sec)*1e9 + uint64(stat.Btime.Nsec)
}
