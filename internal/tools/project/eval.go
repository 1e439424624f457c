package project

import (
	"bytes"
	"encoding/json"
	"fmt"
	"strings"

	esbuild "github.com/evanw/esbuild/pkg/api"
	"github.com/tdewolff/parse/v2/js"
)

const directEval = "direct-eval" // the bundler's name for its warning

// refuseEvals gives an error for each direct eval, which would look names up among the bundler's.
// It spares CommonJS packages: the bundler keeps the names of such a file, and their users can't change them.
func refuseEvals(built esbuild.BuildResult) (faults []esbuild.Message) {
	var bundled struct {
		Inputs map[string]struct{ Format string }
	}
	_ = json.Unmarshal([]byte(built.Metafile), &bundled) // there is none after an error
	for _, warning := range built.Warnings {
		if warning.ID != directEval {
			continue
		}
		if file := warning.Location.File; !strings.Contains(file, "node_modules/") || bundled.Inputs[file].Format == "esm" {
			faults = append(faults, esbuild.Message{
				Text:     "a direct eval is not supported, since bundling renames variables",
				Location: warning.Location,
				Notes:    []esbuild.Note{{Text: `Pass it what it needs, as in new Function("a", "return a + 1")(a), or use (0, eval)(text), which sees only globals.`}},
			})
		}
	}
	return faults
}

// screen passes on the text of an eval, unless that names something which only the bundle's top level has. It fits on one line, so that no other moves.
var screen = strings.ReplaceAll(`
function __tagalong_seen() { try { return [eval(arguments[0])] } catch {} }
function __tagalong_screen(text) {
 if (typeof text != "string") return text;
 const plain = text.replace(/\\u([\da-f]{4})|\\u\{0*((?:10|[\da-f])?[\da-f]{1,4})\}/gi, (_, a, b) => globalThis.String.fromCodePoint("0x" + (a ?? b)));
 if (/(?<![\p{ID_Continue}$])eval(?![\p{ID_Continue}$]|\((["'])[^\\"']*\1\))/u.test(plain)) throw new globalThis.EvalError("an eval within a package's eval must be of a plain string");
 for (const word of (text + " " + plain).match(/[\p{ID_Start}$_][\p{ID_Continue}$]*/gu) || []) {
  const here = word != "this" && word != "arguments" && __tagalong_seen(word);
  if (!here) continue;
  try { if (globalThis.Object.is(here[0], (0, eval)(word))) continue } catch {}
  throw new globalThis.EvalError("a package's eval can't name " + word + ", which another file of the bundle declares");
 }
 return text;
}`, "\n", "")

// screenEvals has each direct eval that is left fail, rather than find a variable of another file.
func screenEvals(script []byte) ([]byte, error) {
	tokens, err := tokensOf(script)
	if err != nil {
		return nil, fmt.Errorf("reading the bundle: %w", err)
	}
	var edits []edit
	var evals []int // for each open parenthesis, where an eval's arguments begin, or zero
	for i, t := range tokens {
		switch {
		case t.kind == js.OpenParenToken && i > 1 && tokens[i-1].text == "eval" && tokens[i-2].kind != js.DotToken && tokens[i-2].kind != js.OptChainToken:
			evals = append(evals, t.end)
		case t.kind == js.OpenParenToken:
			evals = append(evals, 0)
		case t.kind == js.CloseParenToken && len(evals) > 0:
			begin := evals[len(evals)-1]
			if evals = evals[:len(evals)-1]; begin > 0 && !spells(tokens[i:], ")", "{") { // or it defines a method
				edits = append(edits, edit{begin, begin, "__tagalong_screen("}, edit{t.start, t.start, ")"})
			}
		}
	}
	if len(edits) == 0 {
		return script, nil
	}
	top := bytes.Index(script, []byte("(() => {")) + len("(() => {")
	return apply(script, append(edits, edit{top, top, screen})), nil
}
