// A function that misbehaves on request, and has a timer.
package main

import (
	"strconv"
	"time"

	"tagalong/guest"
)

const edition = "first"

var hoard [][]byte

func does(do func(c *guest.Call)) guest.Handler {
	return func(c *guest.Call) ([]byte, error) {
		do(c)
		return []byte(`{"edition":"` + edition + `","count":` + strconv.FormatInt(c.Count("k"), 10) + `}`), nil
	}
}

func tree(depth int) int {
	if depth == 0 {
		return 1
	}
	return tree(depth-1) + tree(depth-1)
}

func recurse(depth int) int { return recurse(depth+1) + 1 }

var _ = guest.Define("unruly", guest.Strict).
	Read("count", guest.NoPlayers, does(func(*guest.Call) {})).
	Write("add", guest.NoPlayers, does(func(c *guest.Call) { c.Add("k", 1) })).
	Write("later", guest.NoPlayers, does(func(c *guest.Call) { c.After("t", time.Second, "fire", nil) })).
	Write("fire", guest.NoPlayers, does(func(c *guest.Call) { c.Send("kv", c.Group(), "add", []byte(`{"key":"k","n":1}`)) })).
	Write("say", guest.NoPlayers, does(func(c *guest.Call) { c.Log(string(c.Argument())) })).
	Write("panic", guest.NoPlayers, does(func(c *guest.Call) { c.Add("k", 1); panic("lantern out of oil") })).
	Write("tree", guest.NoPlayers, does(func(c *guest.Call) { c.Add("k", int64(tree(60))) })).
	Write("recurse", guest.NoPlayers, does(func(c *guest.Call) { c.Add("k", int64(recurse(0))) })).
	Write("loop", guest.NoPlayers, does(func(c *guest.Call) {
		for c.Add("k", 1); ; {
		}
	})).
	Write("grow", guest.NoPlayers, does(func(*guest.Call) {
		for {
			hoard = append(hoard, make([]byte, 1<<20))
		}
	}))

func main() {}
