package store

import "syscall"

// Birth identifies the log's files, which a store keeps for life. Copying them gives another, and renaming them doesn't.
func (s *Store) Birth() (birth uint64) {
	for _, file := range s.log.files {
		birth = 31*birth + fileBirth(file.path)
	}
	return birth
}

func inode(path string) uint64 {
	var stat syscall.Stat_t
	_ = syscall.Stat(path, &stat) // zero for a store that is in memory
	return stat.Ino
}
