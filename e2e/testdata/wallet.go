// A wallet whose second edition renames its key, and which shows every migration that has run on it.
package main

import (
	"fmt"
	"strconv"
	"time"

	"tagalong/guest"
)

var (
	_ = define("first", guest.Strict, "gold")
	_ = define("picky", guest.Strict, "gold")
	_ = define("relaxed", guest.Causal, "gold")
	_ = define("patient", guest.Bounded, "gold").Bound(time.Hour)
	_ = define("prompt", guest.Bounded, "gold")
	_ = define("second", guest.Strict, "coins").Migrate(func(c *guest.Call, from, to uint64) error {
		c.Add("coins", c.Count("gold"))
		c.Delete("gold")
		log, _ := c.Get("log")
		c.Put("log", fmt.Appendf(nil, "%s %d>%d", log, from, to))
		return nil
	})
)

func define(name string, level guest.Level, key string) *guest.Function {
	return guest.Define(name, level).
		Write("credit", guest.NoPlayers, func(c *guest.Call) ([]byte, error) {
			n, err := strconv.ParseInt(string(c.Argument()), 10, 64)
			if name == "picky" && n == 10 {
				return nil, fmt.Errorf("%d is too much", n)
			}
			c.Add(key, n)
			return nil, err
		}).
		Write("pay", guest.NoPlayers, func(c *guest.Call) ([]byte, error) {
			c.Add(key, -10)
			c.Send("wallet", string(c.Argument()), "credit", []byte("10"))
			return nil, nil
		}).
		Read("show", guest.NoPlayers, func(c *guest.Call) ([]byte, error) {
			log, _ := c.Get("log")
			return fmt.Appendf(nil, "%d%s", c.Count(key), log), nil
		})
}

func main() {}
