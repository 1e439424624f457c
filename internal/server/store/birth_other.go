//go:build !linux

package store

func fileBirth(path string) uint64 { return inode(path) }
