// Package flat reads JSON objects of strings and numbers. It checks all of JSON's grammar, without the reflection
// that makes encoding/json five times dearer than the rest of a small call.
package flat

import (
	"errors"
	"strconv"
	"unsafe"
)

// Object is a parsed argument. Its first error sticks, so a handler reads all its fields and then checks Err.
type Object struct {
	Err    error
	fields []field
	few    [4]field // the first fields
}

type field struct {
	name  string
	kind  byte   // the value's first character, or '0' for any number
	value string // a string's contents, or a number's literal
}

// Parse reads a new Object.
func Parse(text []byte) *Object {
	o := new(Object)
	o.Read(text)
	return o
}

// Read reads one object from text that will not change. Nothing at all, and null, count as an object with no fields.
func (o *Object) Read(text []byte) {
	s := scanner{text: unsafe.String(unsafe.SliceData(text), len(text))}
	s.skipByteOrderMark()
	o.fields = o.few[:0]
	if s.peek(); s.at < len(s.text) && !s.word("null") {
		s.object(0, &o.fields)
	}
	if s.peek(); s.at < len(s.text) {
		s.fail("the end")
	}
	o.Err = s.err
}

// find gives the last field of that name, as other decoders do. An absent one is null.
func (o *Object) find(name string) *field {
	for i := len(o.fields) - 1; i >= 0; i-- {
		if o.fields[i].name == name {
			return &o.fields[i]
		}
	}
	return &null
}

var null = field{kind: 'n'}

// Has reports whether a field is present and not null.
func (o *Object) Has(name string) bool { return o.find(name).kind != 'n' }

// Require notes an error about a field unless ok.
func (o *Object) Require(ok bool, name, must string) {
	if !ok && o.Err == nil {
		o.Err = errors.New(`bad argument: "` + name + `" must be ` + must)
	}
}

// String gives a field that must be a string.
func (o *Object) String(name string) string {
	f := o.find(name)
	o.Require(f.kind == '"', name, "a string")
	return f.value
}

// Int gives a field that must be a 64-bit integer.
func (o *Object) Int(name string) int64 {
	f := o.find(name)
	n, err := strconv.ParseInt(f.value, 10, 64)
	o.Require(f.kind == '0' && err == nil, name, "a 64-bit integer")
	return n
}

// Natural gives a field that must be a 64-bit integer, and not negative.
func (o *Object) Natural(name string) int64 {
	n := o.Int(name)
	o.Require(n >= 0, name, "zero or more")
	return n
}

// Number gives the literal of a field that must be a number which a float64 can hold.
func (o *Object) Number(name string) string {
	const maxLiteral = 64
	f := o.find(name)
	o.Require(f.kind == '0' && len(f.value) <= maxLiteral && finite(f.value), name, "a finite number of at most 64 characters")
	return f.value
}

// finite takes a short literal, which only an exponent can make too large.
func finite(literal string) bool {
	for i := range len(literal) {
		if literal[i] > '9' {
			_, err := strconv.ParseFloat(literal, 64)
			return err == nil
		}
	}
	return true
}
