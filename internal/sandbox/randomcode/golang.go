package randomcode

import (
	"fmt"
	"slices"
	"strings"
)

var (
	goIntegers = []string{"int", "int8", "int16", "int32", "int64", "uint", "uint8", "uint16", "uint32", "uint64"}
	goFloats   = []string{"float32", "float64"}
)

// Go makes a file of so many cases for the command testdata/randomgo. None does anything that the language leaves open.
func Go(seed uint64, cases int) string {
	g := goWriter{dice: newDice(seed)}
	g.line("package main\n\nimport (\n\"math\"\n\"math/bits\"\n)\n\nvar _ = bits.Len64(math.Float64bits(0))")
	for range cases {
		g.writeCase()
	}
	return g.text.String()
}

type goWriter struct {
	dice
	text strings.Builder

	// The shape of the case at hand:
	types      []string
	variables  int // of each type
	left       int // statements
	depth      int
	operators  []string
	statements []func()
}

func (g *goWriter) line(format string, args ...any) { fmt.Fprintf(&g.text, format+"\n", args...) }

func (g *goWriter) writeCase() {
	all := slices.Concat(goIntegers, goFloats)
	g.types = slices.Compact(slices.Sorted(slices.Values([]string{"int", pick(g.dice, all...), pick(g.dice, all...), pick(g.dice, "int64", "uint64", "float64")})))
	g.variables, g.left, g.depth = pick(g.dice, 2, 4, 12), pick(g.dice, 4, 12, 30), pick(g.dice, 1, 2, 3)
	g.operators = favour(g.dice, "&", "&^", "|", "^", "+", "-", "*", "/", "%", "<<", ">>")
	g.statements = favour(g.dice, g.assign, g.assign, g.assign, g.branch, g.branch, g.loop, g.cases, g.arrays, g.closure)
	g.line("\nfunc init() {\ncases = append(cases, func(in *words) {")
	for _, t := range g.types {
		g.line("var all_%s [8]%[1]s", t)
		for n := range g.variables {
			word := fmt.Sprintf("in[%d]", g.IntN(inputWords))
			if slices.Contains(goFloats, t) {
				word = "math.Float64frombits(" + word + ")"
			}
			g.line("%s_%d := %[1]s(%[3]s)", t, n, word)
		}
	}
	for g.left > 0 {
		g.some()
	}
	for _, t := range g.types {
		for n := range g.variables {
			g.note(t, fmt.Sprint(t, "_", n))
		}
		g.line("for _, x := range all_%s {", t)
		g.note(t, "x")
		g.line("}")
	}
	g.line("})\n}")
}

func (g *goWriter) note(t, value string) {
	if slices.Contains(goFloats, t) {
		value = "math.Float64bits(settled(" + value + "))"
	}
	g.line("note(%s)", value)
}

func (g *goWriter) some() {
	for n := 1 + g.IntN(3); n > 0 && g.left > 0; n-- {
		g.left--
		pick(g.dice, g.statements...)()
	}
}

func (g *goWriter) variable(t string) string { return fmt.Sprint(t, "_", g.IntN(g.variables)) }

func (g *goWriter) assign() {
	t := pick(g.dice, g.types...)
	g.line("%s = %s", g.variable(t), g.value(t, g.depth))
}

func (g *goWriter) branch() {
	g.line("if %s {\nnote(%d)", g.condition(g.depth), g.left)
	if g.some(); g.oneIn(2) {
		g.line("} else {")
		g.some()
	}
	g.line("}")
}

func (g *goWriter) loop() {
	g.line("for i := range %s & 3 {\n%s += i", g.value("int", 1), g.variable("int"))
	g.some()
	g.line("if %s {\n%s\n}", g.condition(1), pick(g.dice, "break", "continue"))
	g.assign()
	g.line("}")
}

func (g *goWriter) cases() {
	g.line("switch %s & 15 {", g.value("int", 1))
	for _, n := range g.Perm(16)[:1+g.IntN(10)] {
		g.line("case %d:\nnote(%[1]d)", n)
		if g.oneIn(2) {
			g.some()
		}
	}
	g.line("}")
}

func (g *goWriter) arrays() {
	t, index := pick(g.dice, g.types...), g.value("int", 1)
	switch g.IntN(20) {
	case 0:
		g.line("all_%s[%s&8]++", t, index) // which may panic
	case 1, 2, 3:
		g.line("copy(all_%s[%s&7:], all_%[1]s[%[3]d:])", t, index, g.IntN(8))
	case 4:
		g.line("clear(all_%s[%s&7:])", t, index)
	default:
		g.line("all_%s[%s&7] = %s", t, index, g.value(t, g.depth))
	}
}

func (g *goWriter) closure() {
	g.line("%sfunc() {", pick(g.dice, "", "defer "))
	g.some()
	g.line("}()")
}

func (g *goWriter) condition(depth int) string {
	t, compare := pick(g.dice, g.types...), pick(g.dice, "<", "<=", ">", ">=", "==", "!=")
	switch g.IntN(6) {
	case 0:
		return fmt.Sprintf("(%s %s !%s)", g.condition(depth-1), pick(g.dice, "&&", "||"), g.condition(0))
	case 1, 2:
		return fmt.Sprintf("(%s %s 0)", g.value(t, max(depth, 1)), compare)
	}
	return fmt.Sprintf("(%s %s %s)", g.value(t, depth), compare, g.value(t, depth-1))
}

// value is an expression of a type, and never a constant.
func (g *goWriter) value(t string, depth int) string {
	if depth <= 0 {
		return g.variable(t)
	}
	x, y := g.value(t, depth-1), g.value(t, g.IntN(depth))
	switch g.IntN(14) {
	case 0:
		return g.conversion(t, depth-1)
	case 1:
		return fmt.Sprintf("%s(%s, %s)", pick(g.dice, "min", "max", "second"), x, y)
	case 2:
		return fmt.Sprintf("choose(%s, %s, %s)", g.condition(depth-1), x, y)
	case 3:
		return fmt.Sprintf("all_%s[%s&7]", t, g.value("int", depth-1))
	}
	if slices.Contains(goFloats, t) {
		return g.float(t, x, y)
	}
	return g.integer(t, x, y)
}

func (g *goWriter) conversion(to string, depth int) string {
	from := pick(g.dice, g.types...)
	value := g.value(from, depth)
	if slices.Contains(goFloats, from) && slices.Contains(goIntegers, to) {
		value = "within(" + value + ")"
	}
	return to + "(" + value + ")"
}

// float converts each result, which keeps a compiler from fusing operations.
func (g *goWriter) float(t, x, y string) string {
	switch g.IntN(6) {
	case 0:
		return fmt.Sprintf("%s(math.%s(float64(%s)))", t, pick(g.dice, "Abs", "Sqrt", "Floor", "Ceil", "Trunc", "RoundToEven"), x)
	case 1:
		return fmt.Sprintf("%s(math.Copysign(float64(%s), settled(%s)))", t, x, y)
	}
	return fmt.Sprintf("%s(%s %s %s)", t, x, pick(g.dice, "+", "-", "*", "/"), y)
}

func (g *goWriter) integer(t, x, y string) string {
	switch width := pick(g.dice, 32, 64); g.IntN(20) {
	case 0:
		return fmt.Sprintf("%s(bits.%s%d(uint%[3]d(%s)))", t, pick(g.dice, "OnesCount", "LeadingZeros", "TrailingZeros"), width, x)
	case 1:
		return fmt.Sprintf("%s(bits.RotateLeft%d(uint%[2]d(%s), int(%s)))", t, width, x, y)
	}
	if g.oneIn(4) {
		y = fmt.Sprintf("%s(same[uint64](%d))", t, g.word())
	}
	operator := pick(g.dice, g.operators...)
	switch operator {
	case "/", "%":
		y = "(" + y + " | 1)"
	case "<<", ">>":
		y = "(" + y + pick(g.dice, " & 7)", " & 63)", " & 127)")
	}
	return fmt.Sprintf("(%s %s %s)", x, operator, y)
}
