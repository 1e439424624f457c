package project

import (
	"errors"
	"io"

	"github.com/tdewolff/parse/v2"
	"github.com/tdewolff/parse/v2/js"
)

// A token is a word of a script, and its place there.
type token struct {
	kind       js.TokenType
	text       string
	start, end int
}

// tokensOf leaves out blanks and comments. The parser keeps no places, and the lexer needs it to tell a regular expression from a division.
func tokensOf(script []byte) ([]token, error) {
	input := parse.NewInputString(string(script))
	tree, err := js.Parse(input, js.Options{})
	if err != nil {
		return nil, err
	}
	patterns := patternFinder{}
	js.Walk(patterns, tree)
	input.Reset()
	var tokens []token
	for lexer := js.NewLexer(input); ; {
		start := input.Offset()
		kind, text := lexer.Next()
		if len(text) > 0 && patterns[&text[0]] {
			kind, text = lexer.RegExp()
		}
		switch kind {
		case js.ErrorToken:
			if errors.Is(lexer.Err(), io.EOF) {
				return tokens, nil
			}
			return nil, lexer.Err()
		case js.WhitespaceToken, js.LineTerminatorToken, js.CommentToken, js.CommentLineTerminatorToken:
		default:
			tokens = append(tokens, token{kind, string(text), start, input.Offset()})
		}
	}
}

// A patternFinder notes the first byte of each regular expression. The parser and the lexer both give parts of their input, not copies.
type patternFinder map[*byte]bool

func (f patternFinder) Enter(node js.INode) js.IVisitor {
	switch node := node.(type) {
	case *js.ClassElementName: // which Walk leaves out
		js.Walk(f, node.Computed)
	case *js.LiteralExpr:
		if node.TokenType == js.RegExpToken {
			f[&node.Data[0]] = true
		}
	}
	return f
}

func (patternFinder) Exit(js.INode) {}
