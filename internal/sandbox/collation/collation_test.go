package collation

import (
	"cmp"
	"encoding/json"
	"flag"
	"os/exec"
	"strconv"
	"strings"
	"testing"
	"unicode/utf16"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"
)

var (
	pairs = flag.Int("pairs", 100_000, "how many pairs of texts are compared with Node's order")
	seed  = flag.Int("seed", 1, "of those pairs")
)

var allOptions = []Options{Letters, Accents, Variants, Letters | Numeric, Accents | Numeric, Variants | Numeric}

// A pair has Node's order under each of allOptions, or the first few.
type pair struct {
	A, B   []rune
	Orders []int
}

func askNode(t *testing.T, arguments ...string) (answers []pair) {
	if version, err := exec.CommandContext(t.Context(), "node", "-p", "process.versions.unicode").Output(); err == nil && string(version) != "17.0\n" {
		t.Skipf("the order is that of Unicode 17.0, and this Node has %s", version)
	}
	printed, err := exec.CommandContext(t.Context(), "node", append([]string{"testdata/node.mjs"}, arguments...)...).Output()
	if err != nil || json.Unmarshal(printed, &answers) != nil || len(answers) == 0 {
		t.Fatal("node gave no answers: ", err)
	}
	return answers
}

// encode spells a text as the engine does, with halves of pairs.
func encode(text ...rune) (spelled []byte) {
	for _, r := range text {
		if utf16.IsSurrogate(r) {
			spelled = append(spelled, 0xed, 0x80|byte(r>>6&0x3f), 0x80|byte(r&0x3f))
		} else {
			spelled = utf8.AppendRune(spelled, r)
		}
	}
	return spelled
}

func (p pair) check(t *testing.T) (refused bool) {
	for i, want := range p.Orders {
		got, err := Compare(encode(p.A...), encode(p.B...), allOptions[i])
		if refused = refused || err != nil; err == nil && got != want {
			t.Errorf("%X and %X, with options %d, gave %d, want %d", p.A, p.B, allOptions[i], got, want)
			break
		}
	}
	return refused
}

// Each character is compared with the one before it, and with each that bounds the places of all before it.
func TestEveryCharacterIsPlacedAsNodeDoesOrNotAtAll(t *testing.T) {
	t.Parallel()
	var highest place
	var highestRune, lastSure rune
	sureOrders := []int{0, 0, 0} // of lastSure with the present character
	for _, p := range askNode(t, "characters") {
		p.check(t)
		r := p.B[0]
		for i, order := range p.Orders {
			sureOrders[i] = min(sureOrders[i], order)
		}
		text := decompose(encode(r))
		if !isDoubtful(text, Letters) {
			if _, doubt := firstDoubt(norm.NFKD.Bytes(text), Letters); doubt.text != "" {
				t.Errorf("%X is placed, but holds %+q", r, doubt.text)
			}
			if lastSure != p.A[0] {
				pair{[]rune{lastSure}, p.B, sureOrders}.check(t)
			}
			lastSure, sureOrders = r, []int{0, 0, 0}
		}
		first := append(placesIn(text, Letters), place{})[0]
		if first.most < highest.least {
			t.Errorf("%X is placed before %X", r, highestRune)
		}
		if first.least > highest.least || first.most < highest.least {
			highest, highestRune = first, r
		}
	}
}

func TestAMarkBesideAnyCharacterIsOrderedAsNodeDoesOrNotAtAll(t *testing.T) {
	t.Parallel()
	for _, p := range askNode(t, "marks") {
		p.check(t)
	}
}

func TestTextsAreOrderedAsNodeDoesOrNotAtAll(t *testing.T) {
	t.Parallel()
	refused := 0
	for _, p := range askNode(t, "texts", strconv.Itoa(*pairs), strconv.Itoa(*seed)) {
		if p.check(t) {
			refused++
		}
	}
	if t.Logf("%d of %d pairs were refused", refused, *pairs); refused > *pairs/3 { // most have rare characters
		t.Error("that is too many")
	}
}

func TestNoOrdinaryNameIsRefused(t *testing.T) {
	t.Parallel()
	for _, p := range askNode(t, "names", "0", strconv.Itoa(*seed)) {
		if p.check(t) {
			t.Errorf("%q and %q were refused", string(p.A), string(p.B))
		}
	}
}

func TestOnlyWhatTurnsOnADoubtIsRefused(t *testing.T) {
	// In Node's order. Each has a character that the library misplaces, or stands beside one that has.
	names := strings.Fields(`_x ⏸ 🫩 ₿ann ₿bob 2nd ann ann₿ Bob bob₿ Đức Lukasz Ľukasz Łukasz Ḷukasz O'Brien O’Brien wait... wait… Wait… Zoë Ωmega Йорк نادية ꭰ かな がな
		尹正 伊藤 刘洋 吉田 𠮷田 周杰 城田 山﨑 山田 张伟 李娜 王芳 许文 谢婷 赵敏 郑爽 金鹏 钱多 鑫鑫 陈静 韩梅 章明 馬場 马云 马超 駅前 黄蓉 龙飞`)
	for i, a := range names {
		for j, b := range names {
			if got, err := Compare([]byte(a), []byte(b), Variants); err != nil || got != cmp.Compare(i, j) {
				t.Errorf("%s and %s gave %d, %v", a, b, got, err)
			}
		}
	}
	for _, p := range [][2]string{{"㐀", "马"}, {"㐀", "山"}, {"\u07fe", "€"}, {"\u1ab0", "\u0301"}} {
		if got, err := Compare([]byte("a"+p[0]), []byte("a"+p[1]), Variants); err == nil || !strings.Contains(err.Error(), p[0]) {
			t.Errorf("%q gave %d, %v", p, got, err)
		}
	}
}

func TestAStyledNumberIsRefusedOnlyWhereNodeMaySplitIt(t *testing.T) {
	for _, p := range [][2]string{{"Tara𝟗", "Tara𝟏𝟐"}, {"Tara13", "𝐓𝐚𝐫𝐚𝟏𝟐𝟎"}} {
		if got, err := Compare([]byte(p[0]), []byte(p[1]), Variants|Numeric); got != -1 || err != nil {
			t.Errorf("%q gave %d, %v", p, got, err)
		}
	}
	if got, err := Compare([]byte("Tara𝟏𝟎𝟐"), []byte("Tara𝟏𝟑"), Variants|Numeric); err == nil {
		t.Errorf("numbers that start alike gave %d", got)
	}
}

func BenchmarkCompare(b *testing.B) {
	for name, part := range map[string]string{"ascii": "name", "accents": "Łódź", "ideographs": "山田", "exceptions": "马钱", "doubts": "é㐀", "marks": "и" + strings.Repeat("\u0323", 28)} {
		x, y := []byte(strings.Repeat(part, 3)+"a"), []byte(strings.Repeat(part, 3)+"A")
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				_, _ = Compare(x, y, Variants)
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*(len(x)+len(y))), "ns/byte")
		})
	}
}

// A guest may pass any bytes.
func FuzzCompare(f *testing.F) {
	f.Add([]byte("и\u0323\u0306 007🤣"), []byte("\u0fb2\u0f71\u0f80\xed\xa0\xbd"), uint32(6))
	f.Add([]byte("马\u1ab0₿"), []byte("马₿"), uint32(2))
	f.Fuzz(func(t *testing.T, a, b []byte, options uint32) {
		order, err := Compare(a, b, Options(options))
		opposite, oppositeErr := Compare(b, a, Options(options))
		if order != -opposite || (err == nil) != (oppositeErr == nil) {
			t.Fatalf("one way gave %d, %v, and the other %d, %v", order, err, opposite, oppositeErr)
		}
		if order, err := Compare(a, a, Options(options)); order != 0 || err != nil {
			t.Fatalf("a text and itself gave %d, %v", order, err)
		}
	})
}
