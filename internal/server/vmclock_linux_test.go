package server

import (
	"encoding/binary"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"testing"

	"tagalong/internal/server/store"
	"tagalong/internal/service"
)

// standInClock is a file that is laid out as the device is.
type standInClock struct{ *os.File }

func newStandInClock(t testing.TB, flags uint64) standInClock {
	page := make([]byte, os.Getpagesize())
	copy(page, "VCLK")
	binary.LittleEndian.PutUint64(page[24:], flags)
	file := must(os.Create(filepath.Join(t.TempDir(), "vmclock0")))
	t.Cleanup(func() { _ = file.Close() })
	must(file.Write(page))
	return standInClock{file}
}

func (c standInClock) setGeneration(n uint64) {
	must(c.WriteAt(binary.LittleEndian.AppendUint64(nil, n), 104))
}

// r3 is out, so it alone might know that r2 has gone back.
func TestANodeWhoseMachineIsRestoredAwaitsItsPeersWord(t *testing.T) {
	for name, restore := range map[string]func(*box, standInClock){
		"while it runs":       func(_ *box, clock standInClock) { clock.setGeneration(8) },
		"while it is stopped": func(b *box, clock standInClock) { b.kill(); clock.setGeneration(8); b.start() },
	} {
		t.Run(name, func(t *testing.T) {
			c, _ := besideAnOutage(t)
			clock := newStandInClock(t, 1<<8)
			clock.setGeneration(7)
			c.r3.start().awaitReady()
			c.r2.stop()
			c.r2.cfg.vmclock, c.r2.cfg.TrustDisk = clock.Name(), store.KeepsBirths(clock.Name())
			c.r2.start().awaitReady()
			c.add(c.r1, "team", 3)
			c.r3.kill()
			c.r2.kill()
			c.r2.start()
			c.add(c.r1, "team", 4)

			restore(c.r2, clock)
			c.r2.awaitLog("after a power cut: " + errRestored.Error())
			c.r2.awaitStatus("needs r3's word", func(s service.Status) bool { return slices.Contains(s.Unexcused, "r3") })
			c.r3.start()
			c.add(c.r1, "team", 5)
			c.r2.wantFirstStore()
		})
	}
}

func TestADeviceThatCountsNoRestoresIsIgnored(t *testing.T) {
	clock := newStandInClock(t, 1<<7)
	short := filepath.Join(t.TempDir(), "short")
	must(0, os.WriteFile(short, []byte("VCLK"), 0o600))
	for _, path := range []string{clock.Name(), short, short + ".absent"} {
		l := &life{process: &process{cfg: Config{vmclock: path}}}
		must(0, l.openGeneration())
		if clock.setGeneration(uint64(len(path))); l.generation.changed() {
			t.Errorf("%s passes for a counter", path)
		}
	}
}

func BenchmarkReadingTheGeneration(b *testing.B) {
	l := &life{process: &process{cfg: Config{vmclock: newStandInClock(b, 1<<8).Name()}}}
	must(0, l.openGeneration())
	for b.Loop() {
		l.generation.changed()
	}
	runtime.KeepAlive(l)
}
