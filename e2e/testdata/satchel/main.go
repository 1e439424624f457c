// A function with a feed.
package main

import (
	"strings"
	"time"

	"tagalong/guest"
)

var _ = guest.Define("satchel", guest.Strict).Feed().
	Write("find", guest.AnyPlayer, func(c *guest.Call) ([]byte, error) {
		c.Add("found", 1)
		c.Put("last", c.Argument())
		return nil, nil
	}).
	Write("clutter", guest.NoPlayers, func(c *guest.Call) ([]byte, error) {
		c.Put("\xff", []byte("\xfe8 bytes"))
		c.PutFor("torch", []byte("<lit>"), time.Hour)
		c.After("later", time.Hour, "find", []byte("dust"))
		return nil, nil
	}).
	Write("spark", guest.NoPlayers, func(c *guest.Call) ([]byte, error) {
		c.PutFor("spark", nil, 100*time.Millisecond)
		return nil, nil
	}).
	Write("fill", guest.NoPlayers, func(c *guest.Call) ([]byte, error) {
		c.Put(string(c.Argument()), []byte(strings.Repeat("x", 900<<10)))
		return nil, nil
	})

func main() {}
