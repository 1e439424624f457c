package store

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
)

func TestATrustedStoreShowsAnyDamageToTheEndOfItsLog(t *testing.T) {
	t.Parallel()
	dir := filepath.Join(t.TempDir(), "store")
	start := func() *rig {
		s, err := openRig(nil, dir, true)
		if err != nil {
			t.Fatal(err)
		}
		return s
	}
	s := start()
	for round, rubbish := range []string{"", "\x00", "", "\xff", "", "x", ""} {
		s.noteBirth()
		for i := range 20 * round { // which go round both files, and leave zeros in them
			s.Set(fmt.Append(nil, "e", i), make([]byte, 40_000))
			s.sync()
			s.endRetirement(true)
		}
		file, offset := s.log.files[s.log.file], s.log.offset
		s.Set([]byte("k"), []byte("last"))
		s.sync()
		s.endRetirement(true)
		s.reclaimer.stop()
		s.closeIter()
		err := errors.Join(s.log.close(), s.close())
		content, unread := os.ReadFile(file.path)
		copy(content[offset:], bytes.Repeat([]byte(rubbish), blockBytes))
		if err := errors.Join(err, unread, os.WriteFile(file.path, content, 0o600)); err != nil {
			t.Fatal(err)
		}
		s = start()
		if whole := s.knowsBirth(); whole != (rubbish == "") {
			t.Errorf("round %d, with %q over its last record: it passes for whole: %v", round, rubbish, whole)
		}
	}
	s.mustClose(t)
}
