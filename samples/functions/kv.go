package main

import (
	"tagalong/guest"
	"tagalong/samples/internal/flat"
)

var kv = guest.Define("kv", guest.Strict).LocalKeys(valuePrefix+"local/").
	Write("put", guest.NoPlayers, keyed(valuePrefix, put)).
	Write("delete", guest.NoPlayers, keyed(valuePrefix, remove)).
	Read("get", guest.NoPlayers, keyed(valuePrefix, get)).
	Write("cas", guest.NoPlayers, keyed(valuePrefix, cas)).
	Write("add", guest.NoPlayers, keyed(countPrefix, add)).
	Write("take", guest.NoPlayers, keyed(countPrefix, take)).
	Read("count", guest.NoPlayers, keyed(countPrefix, count)).
	Read("dump", guest.NoPlayers, method(dump))

// A key's value and its count have nothing to do with each other.
const (
	valuePrefix = "v/"
	countPrefix = "c/"
)

// keyed makes a handler for a method that takes a key. If any field proves bad, the error discards the call's effects.
func keyed(prefix string, handle func(c *guest.Call, key string, arg *flat.Object) []byte) guest.Handler {
	return method(func(c *guest.Call, arg *flat.Object) ([]byte, error) {
		result := handle(c, c.Join(prefix, arg.String("key")), arg)
		return result, arg.Err
	})
}

func put(c *guest.Call, key string, arg *flat.Object) []byte {
	c.Put(key, []byte(arg.String("value")))
	return empty
}

func remove(c *guest.Call, key string, _ *flat.Object) []byte {
	c.Delete(key)
	return empty
}

func get(c *guest.Call, key string, _ *flat.Object) []byte {
	value, ok := c.Get(key)
	if !ok {
		return []byte(`{"value":null}`)
	}
	return append(appendString([]byte(`{"value":`), value), '}')
}

func cas(c *guest.Call, key string, arg *flat.Object) []byte {
	next := arg.String("new")
	value, present := c.Get(key)
	matches := !present
	if arg.Has("old") {
		matches = arg.String("old") == string(value) && present
	}
	if !matches {
		return []byte(`{"swapped":false}`)
	}
	c.Put(key, []byte(next))
	return []byte(`{"swapped":true}`)
}

func add(c *guest.Call, key string, arg *flat.Object) []byte {
	return number(c, `{"count":`, c.Add(key, arg.Int("n")))
}

// take deletes a counter, and gives what it held.
func take(c *guest.Call, key string, arg *flat.Object) []byte {
	held := count(c, key, arg)
	c.Delete(key)
	return held
}

func count(c *guest.Call, key string, _ *flat.Object) []byte {
	return number(c, `{"count":`, c.Count(key))
}

func dump(c *guest.Call, _ *flat.Object) ([]byte, error) {
	out := buffer(c, `{"values":{`)
	for key, value := range c.Scan(valuePrefix) {
		out = appendString(appendName(out, key[len(valuePrefix):]), value)
	}
	return append(appendCounts(append(out, `},"counts":`...), c, countPrefix), '}'), nil
}
