package session

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"tagalong/internal/member"
)

func randomToken(r *rand.Rand) Token {
	t := Token{
		Route: Route{Epoch: r.Uint64N(9), Owner: member.ID(r.Uint32()), Voters: []member.ID{member.ID(r.Uint32())}},
		Past:  Past{Born: 7, Seq: r.Uint64N(1000)},
	}
	for _, stream := range r.Perm(6)[:r.IntN(4)] {
		t.Past.Pending = append(t.Past.Pending, Position{Stream: uint64(stream), At: r.Uint64N(1000)})
	}
	return t
}

func names(t Token, p Position) bool {
	return slices.ContainsFunc(t.Past.Pending, func(q Position) bool { return q.Stream == p.Stream && q.At >= p.At })
}

func TestJoinedTokensCoverEachOfThem(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	for range 2000 {
		var tokens []Token
		var texts []string
		for range 1 + r.IntN(5) {
			token := randomToken(r)
			tokens, texts = append(tokens, token), append(texts, token.String())
		}
		merged, err := Parse(strings.Join(texts, ", "))
		if err != nil {
			t.Fatal(err)
		}
		for _, token := range tokens {
			lacks := func(p Position) bool { return !names(merged, p) }
			if merged.Past.Seq < token.Past.Seq || merged.Route.Epoch < token.Route.Epoch || slices.ContainsFunc(token.Past.Pending, lacks) {
				t.Fatalf("%+v doesn't cover %+v", merged, token)
			}
		}
	}
}

func TestAdvanceDropsOnlyWhatTheCallCarried(t *testing.T) {
	r := rand.New(rand.NewPCG(2, 2))
	for range 2000 {
		held, carried, got := randomToken(r), randomToken(r), randomToken(r)
		next := Advance(held, carried, got)
		lost := slices.ContainsFunc(held.Past.Pending, func(p Position) bool { return !names(next, p) && !names(carried, p) }) ||
			slices.ContainsFunc(got.Past.Pending, func(p Position) bool { return !names(next, p) })
		if lost || next.Past.Seq != max(held.Past.Seq, got.Past.Seq) {
			t.Fatalf("held %+v, carried %+v and got %+v give %+v", held, carried, got, next)
		}
	}
}

func TestTokensThatWouldKeepANodeBusyAreRefused(t *testing.T) {
	wide := func(from, count int) string {
		token := Token{Past: Past{Born: 7}}
		for i := range count {
			token.Past.Pending = append(token.Past.Pending, Position{Stream: uint64(from + i)})
		}
		return token.String()
	}
	if _, err := Parse(wide(0, maxPending) + "," + wide(0, maxPending)); err != nil {
		t.Error(err)
	}
	for name, text := range map[string]string{
		"positions":                     wide(0, maxPending+1),
		"joined positions":              wide(0, maxPending) + "," + wide(maxPending, 1),
		"parts":                         strings.Repeat(wide(0, 0)+",", maxParts+1),
		"positions of an earlier group": wide(0, maxPending) + "," + new(Token).String() + "," + wide(maxPending, 1) + "," + new(Token).String(),
		"voters":                        (&Token{Route: Route{Voters: make([]member.ID, maxVoters+1)}}).String(),
		"bytes":                         strings.Repeat(",", maxBytes+1),
	} {
		if _, err := Parse(text); err == nil {
			t.Errorf("a token with too many %s was taken", name)
		}
	}
}

func FuzzParse(f *testing.F) {
	r := rand.New(rand.NewPCG(3, 3))
	for range 5 {
		f.Add(new(randomToken(r)).String() + "," + new(randomToken(r)).String())
	}
	f.Fuzz(func(t *testing.T, text string) {
		token, err := Parse(text)
		if err != nil {
			return
		}
		token.Past.Parts = nil // which no text of one token has
		again, err := Parse(token.String())
		// A token of no group in particular is merged into the zero token, and may lose repeats on the way.
		if err != nil || token.Past.Born != 0 && !reflect.DeepEqual(again.Past, token.Past) {
			t.Fatalf("%+v came back as %+v, %v", token, again, err)
		}
	})
}

func TestAnEarlierReleasesReceiptsAndSignaturesDemandNothing(t *testing.T) {
	wrote := Position{Stream: 3, At: 4}
	signed := new(Token{Past: Past{Pending: []Position{wrote, {signatureStream, 99}}}, Wrote: wrote}).String()
	receipt := receiptMark + new(Token{Past: Past{Pending: []Position{{Stream: 5, At: 1}}}}).String()
	if token, err := Parse(signed + "," + receipt); err != nil || !slices.Equal(token.Past.Pending, []Position{wrote}) {
		t.Errorf("got %+v and %v", token, err)
	}
}

func TestAReceiptDemandsItsSheet(t *testing.T) {
	sheets := SheetMarks{{SheetName: SheetName{Node: 3, Incarnation: 1}, Count: 2}}
	sheets[0].Born = 7
	receipt := receiptMark + new(Token{Past: Past{Born: 7, Sheets: sheets}}).String()
	if token, err := Parse(new(Token{Past: Past{Born: 7}}).String() + "," + receipt); err != nil || !slices.Equal(token.Past.Sheets, sheets) {
		t.Errorf("got %+v and %v", token, err)
	}
}
