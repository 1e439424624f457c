package memory

import (
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"testing"
)

func open(t testing.TB, size int) (*Memory, []byte) {
	contents, path := make([]byte, size), filepath.Join(t.TempDir(), "snapshot")
	_, _ = rand.NewChaCha8([32]byte{}).Read(contents)
	if err := os.WriteFile(path, contents, 0o600); err != nil {
		t.Fatal(err)
	}
	snapshot, err := Open(path)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(snapshot.Close)
	m, err := New(snapshot, 2*size)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(m.Close)
	return m, contents
}

func TestResetUndoesEveryWrite(t *testing.T) {
	const size = 4 << 20
	m, want := open(t, size)
	random := rand.New(rand.NewPCG(1, 1))
	for round := range 1500 {
		m.Use(func() {
			// Mostly the same few pages, now and then new ones, and rarely so many that they are given back.
			span, writes := 64<<10, 4
			if round%5 == 0 {
				span = size
			}
			if round%400 == 0 {
				writes = 2000
			}
			for range writes {
				m.Bytes()[random.IntN(span)]++
				runtime.Gosched()
			}
		})
		if err := m.Reset(); err != nil {
			t.Fatal(err)
		}
		if !bytes.Equal(m.Bytes()[:size], want) {
			t.Fatalf("round %d left a trace", round)
		}
	}
}

func TestCodeIsSharedOnlyWithAFileOfTheSameBytes(t *testing.T) {
	want := bytes.Repeat([]byte("code"), 3000)
	for name, contents := range map[string][]byte{"same": want, "short": want[:4096], "other": append([]byte("CODE"), want[4:]...), "absent": nil} {
		m, _ := open(t, 64<<10)
		code, path := m.Bytes()[:len(want)], filepath.Join(t.TempDir(), name)
		if copy(code, want); contents != nil {
			if err := os.WriteFile(path, contents, 0o600); err != nil {
				t.Fatal(err)
			}
		}
		shared, err := ShareCode(code, path)
		maps, _ := os.ReadFile("/proc/self/maps")
		if err != nil || shared && name != "same" || shared != bytes.Contains(maps, []byte(path)) || !bytes.Equal(code, want) {
			t.Errorf("%s: shared is %v, with the error %v, and the code starts %.8q", name, shared, err, code)
		}
	}
}
