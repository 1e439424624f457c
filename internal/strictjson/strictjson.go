// Package strictjson reads the JSON that people type. It refuses what encoding/json would silently misread.
package strictjson

import (
	"bytes"
	"encoding"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	jsonv1 "github.com/go-json-experiment/json/v1"
)

var strict = json.JoinOptions(
	jsonv1.DefaultOptionsV1(), jsonv1.ReportErrorsWithLegacySemantics(false),
	jsontext.AllowDuplicateNames(false), jsontext.AllowInvalidUTF8(false), json.RejectUnknownMembers(true),
)

// Decode is encoding/json's Unmarshal, but refuses an unknown or repeated field, and text that isn't Unicode. Its error names the line.
func Decode(text []byte, into any) error {
	text = bytes.TrimPrefix(text, []byte("\uFEFF"))
	err := json.Unmarshal(text, into, strict)
	at := func(offset int64, cause string) error {
		return fmt.Errorf("line %d: %.300s", 1+bytes.Count(text[:min(offset, int64(len(text)))], []byte("\n")), cause)
	}
	if bad, ok := errors.AsType[*jsontext.SyntacticError](err); ok && errors.Is(err, jsontext.ErrDuplicateName) {
		return at(bad.ByteOffset, fmt.Sprintf("the field %q is repeated", bad.JSONPointer.LastToken()))
	} else if ok {
		return at(bad.ByteOffset, bad.Err.Error())
	}
	if bad, ok := errors.AsType[*json.SemanticError](err); ok {
		return at(bad.ByteOffset, explain(bad))
	}
	return err
}

// explain speaks of JSON's fields and kinds, where the library speaks of Go's types.
func explain(bad *json.SemanticError) string {
	if errors.Is(bad, json.ErrUnknownName) {
		return fmt.Sprintf("there is no field %.40q: use %s", bad.JSONPointer.LastToken(), strings.Join(fieldsOf(bad.GoType), ", "))
	}
	what := "the value"
	if bad.JSONPointer != "" {
		what = fmt.Sprintf("%.100q", bad.JSONPointer[1:])
	}
	if bad.Err != nil && bad.JSONValue == nil {
		return fmt.Sprintf("%s: %v", what, bad.Err)
	}
	return what + " must be " + kindOf(bad.GoType)
}

func fieldsOf(t reflect.Type) (names []string) {
	for _, field := range reflect.VisibleFields(t) {
		name, _, _ := strings.Cut(field.Tag.Get("json"), ",")
		if name != "" && name != "-" && !slices.Contains(names, name) {
			names = append(names, name)
		}
	}
	return names
}

func kindOf(t reflect.Type) string {
	switch zero := reflect.Zero(t); {
	case t.Kind() == reflect.String, t.Kind() == reflect.Slice && t.Elem().Kind() == reflect.Uint8, reflect.PointerTo(t).Implements(reflect.TypeFor[encoding.TextUnmarshaler]()):
		return "text in quotes"
	case t.Kind() == reflect.Bool:
		return "true or false"
	case t.Kind() == reflect.Slice, t.Kind() == reflect.Array:
		return "a list, in [ ]"
	case zero.CanInt():
		return fmt.Sprintf("a whole number of up to %d bits", t.Bits())
	case zero.CanUint():
		return fmt.Sprintf("a whole number from 0, of up to %d bits", t.Bits())
	case zero.CanFloat():
		return "a number"
	}
	return "an object, in { }"
}
