//go:build !linux

package memory

// Only Linux tells which pages are private. Elsewhere every Reset copies the whole snapshot.

func (m *Memory) findPrivate() bool { return false }

func keepPagesSmall([]byte) {}

func threadFaults() int64 { return 0 }
