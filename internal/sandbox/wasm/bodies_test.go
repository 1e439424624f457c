package wasm

import (
	"bytes"
	"testing"
)

const typesThenCode = "\x00asm\x01\x00\x00\x00" + "\x01\x01\x00" + "\x0a\x02ab"

func TestBodiesAreFoundBehindOtherSections(t *testing.T) {
	if got := Bodies([]byte(typesThenCode)); string(got) != "ab" {
		t.Errorf("got %q", got)
	}
}

func FuzzBodies(f *testing.F) {
	for end := range len(typesThenCode) {
		f.Add([]byte(typesThenCode[:end]))
	}
	f.Fuzz(func(t *testing.T, module []byte) {
		if got := Bodies(module); !bytes.Contains(module, got) {
			t.Errorf("got %q", got)
		}
	})
}
