package memory

import (
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
)

func saved(t testing.TB, contents []byte) *os.File {
	file, err := os.Create(filepath.Join(t.TempDir(), "saved"))
	if err != nil || Save(file, bytes.NewReader(contents)) != nil {
		t.Fatal("can't save a file:", err)
	}
	return file
}

func open(t testing.TB, size int) (*Memory, []byte) {
	contents := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(contents)
	clear(contents[size/2:][:size/4])
	snapshot, err := Map(saved(t, contents))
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
	want = append(want, make([]byte, size)...)
	for round := range 1500 {
		// Mostly the same few pages, now and then new ones, and rarely so many that they are given back.
		span, writes := 64<<10, 4
		if round%5 == 0 {
			span = size
		}
		if round%15 == 0 {
			span += 64 << 10 * random.IntN(65)
			if m.Grow(span); !bytes.Equal(m.Bytes(), want[:span]) {
				t.Fatalf("round %d grew into an earlier one's writes", round)
			}
		}
		if round%400 == 0 {
			writes = 2000
		}
		write := func() {
			for range writes {
				m.Bytes()[random.IntN(span)]++
			}
		}
		if round%7 == 0 {
			write()
		} else {
			m.Use(write)
		}
		if err := m.Reset(2 << 20); err != nil {
			t.Fatal(err)
		}
		if !bytes.Equal(m.space[:m.extent], want[:m.extent]) || round%100 == 0 && !bytes.Equal(m.space, want) {
			t.Fatalf("round %d left a trace", round)
		}
	}
}

func TestCodeIsTheSameMappedOrRead(t *testing.T) {
	want := bytes.Repeat([]byte("code"), 3000)
	mapped, errMapped := MapCode(saved(t, want))
	read, errRead := readCode(bytes.NewReader(want), len(want))
	if errMapped != nil || errRead != nil || !bytes.Equal(mapped.Bytes, want) || !bytes.Equal(read.Bytes, want) {
		t.Fatalf("mapped %.8q, %v; read %.8q, %v", mapped.Bytes, errMapped, read.Bytes, errRead)
	}
	mapped.Close()
	read.Close()
	if _, err := readCode(bytes.NewReader(want), len(want)+1); err == nil {
		t.Error("a short file was taken for code")
	}
}
