package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"tagalong/internal/env"
)

func keyInSlot(slot int) string {
	return string(append(binary.BigEndian.AppendUint64([]byte{env.SlotSpace}, uint64(slot)), 'a'))
}

const slotsToMend, slotInPieces = 200, 50

// storeToMend has one table, with slots and then other records. Its values can't be compressed, so each can be found there.
func storeToMend(t *testing.T) (dir string, held model) {
	dir, held = filepath.Join(t.TempDir(), "store"), model{}
	s, random := newRig(t, nil, dir), rand.NewChaCha8([32]byte{})
	set := func(key string, size int) {
		value := make([]byte, size)
		_, _ = random.Read(value)
		s.Set([]byte(key), value)
		held[key] = string(value)
	}
	for slot := range slotsToMend {
		set(keyInSlot(slot), 4000)
		set("g"+keyInSlot(slot), 400)
	}
	set(keyInSlot(slotInPieces), 6*pieceBytes)
	s.sync()
	s.mustClose(t)
	s = newRig(t, nil, dir)
	if err := s.db.Flush(); err != nil {
		t.Fatal(err)
	}
	s.mustClose(t)
	return dir, held
}

// flipIn flips a bit where one of some files holds a text, or at some distance from there.
func flipIn(t *testing.T, dir, pattern, text string, distance int) {
	t.Helper()
	for name, content := range readFolder(t, dir) {
		if matches, _ := filepath.Match(pattern, name); matches && bytes.Contains(content, []byte(text)) {
			content[bytes.Index(content, []byte(text))+distance] ^= 1
			if err := os.WriteFile(filepath.Join(dir, name), content, 0o600); err != nil {
				t.Fatal(err)
			}
			return
		}
	}
	t.Fatal("no file holds the text")
}

func mend(dir string) error {
	return Mend(Options{Dir: dir, MemoryBytes: 4 << 20, Log: slog.New(slog.DiscardHandler), Fail: func(err error) { panic(err) }})
}

func TestBadBlocksCostOnlyTheSlotsAroundThem(t *testing.T) {
	t.Parallel()
	dir, held := storeToMend(t)
	for _, bad := range []struct{ slot, offset, reach int }{{100, 0, 6}, {150, 0, 6}, {slotInPieces, 3 * pieceBytes, 0}} {
		flipIn(t, dir, "*.sst", held[keyInSlot(bad.slot)][bad.offset:][:32], 0)
		if err := mend(dir); err != nil {
			t.Fatal(bad, err)
		}
		got, err := open(dir, nil)
		if _, kept := got[keyInSlot(bad.slot)]; err != nil || kept {
			t.Fatal(bad, kept, err)
		}
		for key, value := range held {
			if _, kept := got[key]; !kept && keyInSlot(bad.slot-bad.reach) <= key && key <= keyInSlot(bad.slot+bad.reach) {
				delete(held, key)
			} else if got[key] != value {
				t.Errorf("a bad block in slot %d has cost %q", bad.slot, key)
			}
		}
	}
	if err := mend(dir); !errors.Is(err, ErrDamaged) {
		t.Errorf("with nothing left to cut out, Mend gives %v, so a node would try it for ever", err)
	}
}

func TestABadBlockOutsideTheSlotsIsNotCutOut(t *testing.T) {
	t.Parallel()
	dir, held := storeToMend(t)
	flipIn(t, dir, "*.sst", held["g"+keyInSlot(100)][:32], 0)
	if err := mend(dir); !errors.Is(err, ErrDamaged) {
		t.Fatal(err)
	}
	if _, err := open(dir, nil); !errors.Is(err, ErrDamaged) {
		t.Fatal(err)
	}
}
