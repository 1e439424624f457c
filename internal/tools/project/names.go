package project

import (
	"bytes"
	"cmp"
	"fmt"
	"regexp"
	"slices"

	"github.com/tdewolff/parse/v2/js"
)

// These mend what the bundler makes of names. Each keeps the script's lines where they are.

// An edit replaces a part of a script.
type edit struct {
	start, end int
	text       string
}

// A block is what a pair of braces holds.
type block struct {
	start   int
	cases   bool           // of a switch
	parens  int            // that are open
	exists  map[string]int // the place from which each function that it declares does
	pending []string       // functions that exist once the present statement ends

	definitions map[string][]token // among cases, each variable's latest `f = function`, from the token before it
}

func newBlock(start int, cases bool) *block {
	return &block{start: start, cases: cases, exists: map[string]int{}, definitions: map[string][]token{}}
}

// The bundler numbers even its own helpers and their parameters, if a package with a direct eval has their names.
var (
	namingHelper = regexp.MustCompile(`var (__name\d*) = \(target\d*, value\d*\) => (__defProp\d*)\(.*;`)
	exportHelper = regexp.MustCompile(`var __export\d* = \((target\d*), all\d*\) => \{`)
)

// restoreNames gives each function its name as soon as it exists. The bundler renames functions, and gives the names back
// only where they were declared. Earlier lines may have read a name, frozen the function, or named it otherwise.
func restoreNames(script []byte) ([]byte, error) {
	tokens, err := tokensOf(script)
	if err != nil {
		return nil, fmt.Errorf("reading the bundle: %w", err)
	}
	helper := namingHelper.FindSubmatchIndex(script)
	if helper == nil {
		return script, nil
	}
	namer, definer := string(script[helper[2]:helper[3]]), string(script[helper[4]:helper[5]])
	var edits []edit
	blocks := []*block{newBlock(0, false)}
	for i, t := range tokens {
		b, rest := blocks[len(blocks)-1], tokens[i:]
		switch {
		case t.kind == js.OpenBraceToken:
			blocks = append(blocks, newBlock(t.end, spells(rest, "{", "case") || spells(rest, "{", "default")))
		case t.kind == js.CloseBraceToken && len(blocks) > 1:
			blocks = blocks[:len(blocks)-1]
		case t.start < helper[1]: // no function can be named sooner
			b.start = helper[1]
		case i > 0 && tokens[i-1].kind == js.DotToken: // a property declares nothing
		case t.kind == js.OpenParenToken:
			b.parens++
		case t.kind == js.CloseParenToken:
			b.parens--
		case t.kind == js.SemicolonToken:
			for _, name := range b.pending {
				b.exists[name] = t.end
			}
			b.pending = nil
		case spells(rest, "function", "", "("):
			b.declare(rest[1].text)
		case spells(rest, "function", "*", "", "("):
			b.declare(rest[2].text)
		case spells(rest, "", "=", "function"), spells(rest, "", "=", "async", "function"): // as a declaration in an inner block is rewritten
			if b.pending = append(b.pending, t.text); b.cases && b.parens == 0 {
				b.definitions[t.text] = tokens[i-1:]
			}
		case spells(rest, namer, "(", "", ",", "", ")", ";") && beginsLine(script, t.start):
			// Only a declaration is named by a statement, and none of the script's own comes between the two.
			if definition := b.definitions[rest[2].text]; definition != nil {
				edits = append(edits, redeclare(definition[0], definition[1:])...)
				b.declare(rest[2].text)
			}
			edits = append(edits, moveNaming(blocks, rest, definer)...)
		}
	}
	return apply(script, edits), nil
}

// declare notes a function that the engine hoists.
func (b *block) declare(function string) {
	b.exists[function] = b.start
	delete(b.definitions, function)
}

// redeclare turns `let f = function` back into a declaration. The bundler can't move it to the top of a switch, where other cases would see it.
func redeclare(before token, definition []token) []edit {
	head := definition[slices.IndexFunc(definition, func(t token) bool { return t.text == "function" }):]
	end := head[0].end
	if spells(head, "function", "*") {
		end = head[1].end
	}
	return []edit{{before.start, before.end, ";"}, {definition[0].start, definition[1].end, ""}, {end, end, " " + definition[0].text}}
}

// spells reports whether tokens begin with some words. An empty word stands for any.
func spells(tokens []token, words ...string) bool {
	return len(tokens) >= len(words) && slices.EqualFunc(tokens[:len(words)], words, func(t token, word string) bool { return word == "" || t.text == word })
}

func beginsLine(script []byte, place int) bool {
	return bytes.HasSuffix(bytes.TrimRight(script[:place], " "), []byte("\n"))
}

// moveNaming moves the statement `__name(variable, "name");`, unless it names a class. A package that is loaded late has
// its functions outside the block that names them.
func moveNaming(blocks []*block, naming []token, definer string) []edit {
	variable, name := naming[2].text, naming[4].text
	for _, b := range slices.Backward(blocks) {
		if place, declared := b.exists[variable]; declared {
			removal := edit{start: naming[0].start, end: naming[5].end}
			if name == `"`+variable+`"` {
				return []edit{removal}
			}
			text := fmt.Sprintf(` %s(%s, "name", { value: %s })`, definer, variable, name)
			if b.cases && place == b.start { // no statement may stand there, but a case may, and nothing equals a new function
				return []edit{{place, place, " case" + text + ":"}, removal}
			}
			return []edit{{place, place, text + ";"}, removal}
		}
	}
	return nil
}

func apply(script []byte, edits []edit) (edited []byte) {
	slices.SortStableFunc(edits, func(a, b edit) int { return cmp.Compare(a.start, b.start) })
	copied := 0
	for _, e := range edits {
		edited, copied = append(append(edited, script[copied:e.start]...), e.text...), e.end
	}
	return append(edited, script[copied:]...)
}

// restoreNamespaces has what `import * as` gives inherit nothing. The bundler makes it a plain object.
func restoreNamespaces(script []byte) []byte {
	const bare = `$0 Object.setPrototypeOf(Object.defineProperty($1, globalThis.Symbol.toStringTag, { value: "Module" }), null);`
	first := exportHelper.Find(script)
	return bytes.Replace(script, first, exportHelper.ReplaceAll(first, []byte(bare)), 1)
}
