// Package flat reads JSON objects of strings and numbers. It checks all of JSON's grammar, without the reflection
// that makes encoding/json five times dearer than the rest of a small call.
package flat

import (
	"errors"
	"strconv"
)

// Object is a parsed argument. Its first error sticks, so a handler reads all its fields and then checks Err.
type Object struct {
	Err    error
	fields []field
}

type field struct {
	name  string
	kind  byte   // the value's first character, or '0' for any number
	value string // a string's contents, or a number's literal
}

// Parse reads one object. Nothing at all, and null, count as an object with no fields.
func Parse(argument []byte) *Object {
	s := scanner{text: string(argument)}
	s.skipByteOrderMark()
	o := &Object{fields: make([]field, 0, 3)}
	if s.peek(); s.at < len(s.text) && !s.word("null") {
		s.object(0, &o.fields)
	}
	if s.peek(); s.at < len(s.text) {
		s.fail("the end")
	}
	o.Err = s.err
	return o
}

// find gives the last field of that name, as other decoders do. An absent one is null.
func (o *Object) find(name string) field {
	for i := len(o.fields) - 1; i >= 0; i-- {
		if o.fields[i].name == name {
			return o.fields[i]
		}
	}
	return field{kind: 'n'}
}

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
	_, err := strconv.ParseFloat(f.value, 64)
	o.Require(f.kind == '0' && err == nil && len(f.value) <= maxLiteral, name, "a finite number of at most 64 characters")
	return f.value
}
