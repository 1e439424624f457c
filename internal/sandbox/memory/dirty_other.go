//go:build !linux

package memory

// Only Linux tells which pages are private. Elsewhere every Reset copies the whole snapshot.

func faults(write func()) bool {
	write()
	return true
}

func (m *Memory) findPrivate() bool { return false }
