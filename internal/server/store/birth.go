package store

import "syscall"

// Birth identifies the log's files, which a store keeps for life. Copying them gives another, and renaming them doesn't.
func (s *Store) Birth() (birth uint64) {
	for _, file := range s.log.files {
		birth = 31*birth + FileBirth(file.path)
	}
	return birth
}

// KeepsBirths reports whether a file has a time of birth, so that Birth can tell every copy on its file system from the original.
func KeepsBirths(path string) bool {
	born, known := birthTime(path)
	return known && born != 0
}

// FileBirth identifies a file. It prefers its time of birth to the inode, which a new file often inherits.
func FileBirth(path string) uint64 {
	if born, known := birthTime(path); known {
		return born
	}
	var stat syscall.Stat_t
	_ = syscall.Stat(path, &stat) // zero for a store that is in memory
	return stat.Ino
}
