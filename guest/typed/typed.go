// Package typed adds JSON to the guest SDK: handlers over structs, and keys that hold them.
package typed

import (
	"encoding/json"
	"fmt"

	"tagalong/guest"
)

// None is the argument or result of a method that has none.
type None struct{}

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

// Prepare has encoding/json study T during initialization. Otherwise it does so afresh in every call that uses T.
// Handler prepares its own types.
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
		if err := json.Unmarshal(text, &value); err != nil {
			panic(fmt.Errorf("key %q: %w", key, err))
		}
	}
	return value, ok
}

// JSON encodes a value for Put, Send or a timer. It panics if the value has no JSON form, which fails the call.
func JSON(value any) []byte {
	text, err := json.Marshal(value)
	if err != nil {
		panic(err)
	}
	return text
}
