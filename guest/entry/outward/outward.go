// Package outward has the rules of HTTP requests, and the arguments of the methods that hear what became of a request or a message.
// The platform and the test kit share it. A function has no use for it.
package outward

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strings"
	"unicode/utf8"
)

// What a request has unless its function says otherwise.
const UsualMethod, UsualContentType = "POST", "application/json"

// MaxBodyBytes is the limit of a request's body, its context, or its response. Escaped for JSON, the last two fit an argument.
const MaxBodyBytes = 128 << 10

var methods = []string{"GET", "POST", "PUT", "PATCH", "DELETE"}

// CheckRequest says what is wrong with the parts of a request.
func CheckRequest(method, path, contentType string, context []byte) error {
	switch {
	case !slices.Contains(methods, method):
		return fmt.Errorf("a request's method must be one of %v, not %q", methods, method)
	case strings.ContainsFunc(contentType, unprintable):
		return fmt.Errorf("%q is not a content type", contentType)
	case len(context) > 0 && !json.Valid(context):
		return errors.New("a request's context must be JSON")
	}
	return checkPath(path)
}

func unprintable(r rune) bool { return r < ' ' || r > '~' }

// checkPath refuses whatever a server might take for a way out of its endpoint's own path.
func checkPath(target string) error {
	path, _, _ := strings.Cut(target, "?")
	plain, err := url.PathUnescape(path)
	switch {
	case path != "" && path[0] != '/':
		return fmt.Errorf(`the path %q must begin with "/" or "?"`, target)
	case err != nil || strings.ContainsFunc(target, unprintable) || strings.ContainsAny(target, " #") || strings.ContainsAny(path, "\"<>\\^`{|}"):
		return fmt.Errorf("the path %q must be percent-encoded", target)
	case slices.Contains(strings.FieldsFunc(plain, func(r rune) bool { return strings.ContainsRune(`/\;`, r) }), ".."):
		return fmt.Errorf(`the path %q may not hold ".."`, target)
	}
	return nil
}

// BadReplyMethod is the error for a method that can't take a response or a returned message.
func BadReplyMethod(name string) error {
	return fmt.Errorf("%q must be a write of this function that no player may call, or a player could forge its argument", name)
}

// Final reports whether a status ends a request. A refusal does only if a method will hear of it, and if it is about the request itself.
func Final(status int, heard bool) bool {
	passing := []int{401, 407, 408, 425, 429}
	return status/100 == 2 || heard && status/100 == 4 && !slices.Contains(passing, status)
}

// Response gives the argument of the method that takes a response.
func Response(status int, body []byte, truncated bool, context []byte) []byte {
	response := struct {
		Status     int             `json:"status"`
		Body       string          `json:"body"`
		BodyBase64 []byte          `json:"body_base64,omitempty"`
		Truncated  bool            `json:"truncated,omitempty"`
		Context    json.RawMessage `json:"context,omitempty"`
	}{Status: status, Truncated: truncated, Context: context}
	text := body
	if truncated {
		text = wholeCharacters(body)
	}
	if utf8.Valid(text) {
		response.Body = string(text)
	} else {
		response.BodyBase64 = body
	}
	return encode(response)
}

// Unanswered is why a request was given up at which no attempt had failed.
const Unanswered = "no answer by the deadline"

// GivenUp is Response for a request that has met its deadline.
func GivenUp(cause string, context []byte) []byte {
	return encode(struct {
		Status  int             `json:"status"`
		Body    string          `json:"body"`
		Error   string          `json:"error"`
		Context json.RawMessage `json:"context,omitempty"`
	}{Error: cause, Context: context})
}

// wholeCharacters drops a last one that a cut has split.
func wholeCharacters(text []byte) []byte {
	for i := max(len(text)-utf8.UTFMax, 0); i < len(text); i++ {
		if !utf8.FullRune(text[i:]) {
			return text[:i]
		}
	}
	return text
}

// Returned gives the argument of the method that takes back a message whose receiver is gone.
func Returned(function, group, method string, argument []byte) []byte {
	returned := struct {
		Function       string          `json:"function"`
		Group          string          `json:"group"`
		Method         string          `json:"method"`
		Argument       json.RawMessage `json:"argument,omitempty"`
		ArgumentBase64 []byte          `json:"argument_base64,omitempty"`
	}{Function: function, Group: group, Method: method}
	if json.Valid(argument) {
		returned.Argument = argument
	} else {
		returned.ArgumentBase64 = argument
	}
	return encode(returned)
}

func encode(value any) []byte {
	var text bytes.Buffer
	encoder := json.NewEncoder(&text)
	encoder.SetEscapeHTML(false) // which could make a function's own JSON six times as long
	_ = encoder.Encode(value)    // that JSON has been checked
	return bytes.TrimSpace(text.Bytes())
}
