// A causal tally whose second edition counts in cents under another key.
package main

import (
	"strconv"

	"tagalong/guest"
)

var (
	_ = define("first", "euros", 1)
	_ = define("second", "cents", 100).Migration("cents", func(c *guest.Call) error {
		c.Add("cents", 100*c.Count("euros"))
		c.Delete("euros")
		return nil
	})
)

func define(name, key string, euro int64) *guest.Function {
	return guest.Define(name, guest.Causal).LocalWrites().
		Write("add", guest.NoPlayers, func(c *guest.Call) ([]byte, error) {
			c.Add(key, euro)
			return nil, nil
		}).
		Read("count", guest.NoPlayers, func(c *guest.Call) ([]byte, error) {
			return []byte(`{"count":` + strconv.FormatInt(c.Count(key), 10) + `}`), nil
		})
}

func main() {}
