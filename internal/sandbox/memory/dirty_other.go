//go:build !linux

package memory

// Only Linux tells which pages are private. Elsewhere every Reset copies the whole snapshot.

type faultCount struct{}

func (faultCount) begin()    {}
func (faultCount) end() bool { return true }

func (m *Memory) findPrivate() bool { return false }
