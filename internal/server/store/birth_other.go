//go:build !linux

package store

func birthTime(string) (nanoseconds uint64, known bool) { return 0, false }
