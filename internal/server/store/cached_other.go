//go:build !linux

package store

func (t tableFile) read(block []byte, offset int64) (int, error) { return t.File.ReadAt(block, offset) }
