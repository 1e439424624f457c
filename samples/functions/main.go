// Command functions is the module of sample functions. They are ordinary guests, built with the SDK.
//
// They are the workload of every benchmark, so they read and write JSON without reflection.
// Most functions should use package typed instead.
package main

import (
	"strconv"

	"tagalong/guest"
	"tagalong/samples/internal/flat"
)

func main() {}

// method makes a handler that parses its argument as a JSON object.
func method(handle func(c *guest.Call, arg *flat.Object) ([]byte, error)) guest.Handler {
	return func(c *guest.Call) ([]byte, error) {
		arg := flat.Parse(c.Argument())
		if arg.Err != nil {
			return nil, arg.Err
		}
		return handle(c, arg)
	}
}

var empty = []byte("{}")

// number gives {"NAME":N}.
func number(name string, n int64) []byte {
	out := append(append(append(make([]byte, 0, 32), `{"`...), name...), `":`...)
	return append(strconv.AppendInt(out, n, 10), '}')
}

// appendObject appends the keys under a prefix as a JSON object.
func appendObject(out []byte, c *guest.Call, prefix string, appendValue func(out, value []byte) []byte) []byte {
	out = append(out, '{')
	first := len(out)
	for key, value := range c.Scan(prefix) {
		if len(out) > first {
			out = append(out, ',')
		}
		out = appendValue(append(guest.AppendJSONString(out, key[len(prefix):]), ':'), value)
	}
	return append(out, '}')
}

func appendCounter(out, value []byte) []byte { return strconv.AppendInt(out, guest.Counter(value), 10) }
func appendString(out, value []byte) []byte  { return guest.AppendJSONString(out, string(value)) }

// buffer starts a result that may be long.
func buffer(opening string) []byte { return append(make([]byte, 0, 512), opening...) }

func quote(text string) string { return string(guest.AppendJSONString(nil, text)) }

// actsFor reports whether the caller may act for a player. Only another player may not.
func actsFor(c *guest.Call, player string) bool {
	caller := c.Caller()
	return caller.Kind != guest.Player || caller.ID == player
}
