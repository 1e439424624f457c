//go:build !linux

package store

type asyncIO struct{}

func newAsyncIO([2]*logFile, watcher, func()) *asyncIO { return nil }
func (*asyncIO) submit(int, []byte, int64) bool        { return false }
func (*asyncIO) reap(bool) (bool, error)               { return false, nil }
func (*asyncIO) close()                                {}
