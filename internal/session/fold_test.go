package session

import (
	"strings"
	"testing"
)

func listOf(count int) string {
	var tokens []string
	for i := range uint64(count) {
		tokens = append(tokens, new(Token{Past: Past{Born: 7, Seq: uint64(count) - i, Pending: []Position{{Stream: i % 100, At: i + 1}}}}).String())
	}
	return strings.Join(tokens, ",")
}

func TestAFoldedListStandsForAllItsTokens(t *testing.T) {
	receipt := receiptMark + new(Token{Past: Past{Born: 7}, Wrote: Position{1, 1}}).String()
	text := Fold(receipt + "," + listOf(5000))
	merged, err := Parse(text)
	if err != nil || NeedsFolding(text) || merged.Past.Seq != 5000 || len(merged.Past.Pending) != 100 {
		t.Fatalf("it gives %+v, %v", merged.Past, err)
	}
	for _, p := range merged.Past.Pending {
		if p.At != 4901+p.Stream {
			t.Errorf("it has %+v", p)
		}
	}
}

func FuzzFold(f *testing.F) {
	f.Add(listOf(3), uint8(30))
	f.Add("~,, x", uint8(100))
	f.Fuzz(func(t *testing.T, part string, times uint8) {
		text := strings.Repeat(part+",", int(times))
		before, err := Parse(text)
		after, errAfter := Parse(Fold(text))
		if err == nil && (errAfter != nil || before.Past.Born == after.Past.Born && before.Past.Seq != after.Past.Seq) {
			t.Errorf("%+v became %+v, %v", before, after, errAfter)
		}
	})
}
