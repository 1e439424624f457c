package replay

import (
	"fmt"
	"testing"
)

func TestOnlyIntactPaddingIsShortened(t *testing.T) {
	p := newPadding(0)
	for i := range 1000 {
		name := fmt.Sprint("g", i)
		pad := p.of(name)
		if len(pad) < smallestGroup || len(pad) > largestGroup {
			t.Fatalf("%s has %d bytes", name, len(pad))
		}
		text := fmt.Appendf(nil, `{"%s":1}`, pad)
		if got := string(p.shorten(name, text)); got != `{"(padding)":1}` {
			t.Fatalf("%s became %s", name, got)
		}
		if text[len(text)/2] = '!'; len(p.shorten(name, text)) != len(text) {
			t.Fatalf("damage to %s was hidden", name)
		}
	}
}
