package session

import (
	"reflect"
	"strings"
	"testing"
)

func markOf(nonce, count uint64) SheetMark {
	return SheetMark{SheetName{Born: 7, Seq: 3, Node: 2, Incarnation: 1, Nonce: nonce}, count}
}

func tokenWith(marks ...SheetMark) Token { return Token{Past: Past{Born: 7, Seq: 5, Sheets: marks}} }

func textWith(marks ...SheetMark) string { return new(tokenWith(marks...)).String() }

func TestAListNamesEachSheetAtItsHighestCount(t *testing.T) {
	tokens := []string{textWith(markOf(1, 4)), textWith(markOf(2, 1)), textWith(markOf(1, 2)), textWith()}
	for _, text := range []string{strings.Join(tokens, ","), Fold(strings.Repeat(strings.Join(tokens, ",")+",", 100))} {
		got, err := Parse(text)
		if want := (SheetMarks{markOf(1, 4), markOf(2, 1)}); err != nil || !reflect.DeepEqual(got.Past.Sheets, want) {
			t.Errorf("it names %v, %v", got.Past.Sheets, err)
		}
	}
}

func TestTheTextShowsASheet(t *testing.T) {
	plain, marked := textWith(), textWith(markOf(1, 1))
	if NamesSheet(plain) || !NamesSheet(plain+","+marked) || WithoutSheets(marked+","+plain) != plain+","+plain {
		t.Errorf("%s, %s", plain, marked)
	}
}

func TestAnAnswerClearsOnlyTheSheetsThatItsCallCarried(t *testing.T) {
	got := Advance(tokenWith(markOf(1, 4), markOf(2, 2)), tokenWith(markOf(1, 4), markOf(2, 1)), tokenWith())
	if !reflect.DeepEqual(got.Past.Sheets, SheetMarks{markOf(2, 2)}) {
		t.Errorf("it names %v", got.Past.Sheets)
	}
}

func FuzzSheets(f *testing.F) {
	f.Add(textWith(markOf(1, 4), markOf(2, 2)))
	f.Add(textWith() + "..")
	f.Fuzz(func(t *testing.T, text string) {
		token, err := Parse(text)
		if err != nil {
			return
		}
		if saved, err := Parse(WithoutSheets(text)); err != nil || len(saved.Past.Sheets) > 0 || len(token.Past.Sheets) > maxSheets {
			t.Errorf("%q without sheets gives %+v, %v", text, saved, err)
		}
	})
}
