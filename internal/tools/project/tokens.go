package project

import (
	"bytes"
	"errors"
	"io"
	"slices"

	"github.com/tdewolff/parse/v2"
	"github.com/tdewolff/parse/v2/js"
)

// A token is a word of a script, and its place there.
type token struct {
	kind        js.TokenType
	text        string
	start, end  int
	endsOperand bool
}

// tokensOf reads a script as the bundler prints it, and leaves out blanks and comments.
// The library's parser won't do: it keeps no places, and refuses a chain of over 1,000 operators.
func tokensOf(script []byte) (tokens []token, _ error) {
	input := parse.NewInputString(string(script))
	var last token
	var heads []bool // for each open parenthesis, whether a statement will follow it
	for lexer := js.NewLexer(input); ; {
		start := input.Offset()
		kind, text := lexer.Next()
		divides := last.endsOperand && bytes.HasPrefix(script[last.end:], []byte(" ")) // a comment may come between
		if (kind == js.DivToken || kind == js.DivEqToken) && !divides {
			kind, text = lexer.RegExp()
		}
		t := token{kind: kind, text: string(text), start: start, end: input.Offset()}
		switch {
		case kind == js.ErrorToken && errors.Is(lexer.Err(), io.EOF):
			return tokens, nil
		case kind == js.ErrorToken:
			return nil, lexer.Err()
		case kind == js.WhitespaceToken, kind == js.LineTerminatorToken, kind == js.CommentToken, kind == js.CommentLineTerminatorToken:
			continue
		case js.IsIdentifierName(kind) && (last.kind == js.DotToken || last.kind == js.OptChainToken):
			t.kind, t.endsOperand = js.IdentifierToken, true
		case kind == js.OpenParenToken:
			awaits := last.kind == js.AwaitToken && len(tokens) > 1 && tokens[len(tokens)-2].kind == js.ForToken
			heads = append(heads, awaits || slices.Contains([]js.TokenType{js.IfToken, js.ForToken, js.WhileToken, js.WithToken}, last.kind))
		case kind == js.CloseParenToken && len(heads) > 0:
			t.endsOperand, heads = !heads[len(heads)-1], heads[:len(heads)-1]
		case kind == js.OfToken: // a variable, unless it follows one
			t.endsOperand = !last.endsOperand
		default:
			t.endsOperand = js.IsIdentifier(kind) || js.IsNumeric(kind) || slices.Contains(operandEnds, kind)
		}
		tokens, last = append(tokens, t), t
	}
}

var operandEnds = []js.TokenType{
	js.StringToken, js.TemplateToken, js.TemplateEndToken, js.RegExpToken, js.PrivateIdentifierToken,
	js.ThisToken, js.NullToken, js.TrueToken, js.FalseToken, js.CloseBracketToken, js.CloseBraceToken, js.IncrToken, js.DecrToken,
}
