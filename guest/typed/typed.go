// Package typed adds JSON to the guest SDK: handlers over structs, and keys that hold them.
package typed

import (
	"encoding/json"
	"fmt"
	"iter"

	"tagalong/guest"
)

// None is the argument or result of a method that has none.
type None struct{}

// Raw is JSON that stays as it is. A value that is only passed on, as from a key to a result, costs least as a Raw.
type Raw = json.RawMessage

// Handler decodes a method's argument and encodes its result. An empty argument is the zero In.
func Handler[In, Out any](method func(c *guest.Call, in In) (Out, error)) guest.Handler {
	Prepare[In]()
	Prepare[Out]()
	return func(c *guest.Call) ([]byte, error) {
		var in In
		if argument := c.Argument(); len(argument) > 0 {
			if err := json.Unmarshal(argument, &in); err != nil {
				return nil, fmt.Errorf("bad argument: %w", err)
			}
		}
		out, err := method(c, in)
		if err != nil {
			return nil, err
		}
		return json.Marshal(out)
	}
}

// Prepare has encoding/json study T during initialization, and not in every call that uses T.
// `tagalong deploy` does that for all types, so only a module that is built by hand gains by it.
func Prepare[T any]() {
	defer func() { _ = recover() }() // a MarshalJSON may not expect its zero value
	var zero T
	_, _ = json.Marshal(zero)
	_, _ = json.Marshal(&zero)
}

// Get decodes a key. An absent key gives the zero T. It panics if the value doesn't fit T, which fails the call.
func Get[T any](c *guest.Call, key string) (value T, ok bool) {
	text, ok := c.Get(key)
	if ok {
		decode(key, text, &value)
	}
	return value, ok
}

// Config decodes a name's config, or gives usual if it has none. It panics if the value doesn't fit T, which fails the call.
func Config[T any](c *guest.Call, name string, usual T) T {
	text, ok := c.Config(name)
	if !ok {
		return usual
	}
	var value T
	if err := json.Unmarshal(text, &value); err != nil {
		panic(fmt.Sprintf("the config %q doesn't fit: %v", name, err))
	}
	return value
}

// Each decodes the values of a Scan, or of any other read of many keys. It panics at one that doesn't fit T.
func Each[T any](keys iter.Seq2[string, []byte]) iter.Seq2[string, T] {
	return func(yield func(string, T) bool) {
		for key, text := range keys {
			var value T
			if decode(key, text, &value); !yield(key, value) {
				return
			}
		}
	}
}

// List collects what Each gives, as in typed.List[Item](c.Scan("item/")). It is never nil, so that no values make [] in JSON.
// List[Raw] decodes nothing: the values are checked when they are encoded.
func List[T any](keys iter.Seq2[string, []byte]) []T {
	all := []T{}
	if raw, ok := any(&all).(*[]Raw); ok {
		for _, text := range keys {
			*raw = append(*raw, text)
		}
		return all
	}
	for key, text := range keys { // in place, since a value of its own would be allocated
		all = append(all, *new(T))
		decode(key, text, &all[len(all)-1])
	}
	return all
}

func decode(key string, text []byte, value any) {
	if err := json.Unmarshal(text, value); err != nil {
		panic(fmt.Errorf("key %q: %w", key, err))
	}
}

// JSON encodes a value for Put, Send or a timer. It panics if the value has no JSON form, which fails the call.
func JSON(value any) []byte {
	text, err := json.Marshal(value)
	if err != nil {
		panic(err)
	}
	return text
}
