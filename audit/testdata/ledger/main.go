// A ledger keeps, for each writer, the numbers of its writes in the order that they ran. The audit rewrites the constants.
package main

import (
	"encoding/json"
	"errors"
	"strconv"
	"strings"
	"time"

	"tagalong/guest"
)

const (
	steps  = 0 // of its migrations, each of which moves every key to the other shelf
	broken = false

	period, lifetime = 200 * time.Millisecond, 700 * time.Millisecond
)

var (
	shelves = [2]string{"a/", "b/"}
	shelf   = shelves[steps%2] // where this release keeps its keys
)

type order struct {
	Who, Function, To string
	N                 int64
}

func handler(do func(*guest.Call, order)) guest.Handler {
	return func(c *guest.Call) ([]byte, error) {
		var o order
		if err := json.Unmarshal(c.Argument(), &o); err != nil {
			return nil, err
		}
		do(c, o)
		return []byte("{}"), nil
	}
}

func decimal(n int64) []byte { return strconv.AppendInt(nil, n, 10) }

func note(c *guest.Call, o order) {
	log, _ := c.Get(shelf + "log/" + o.Who)
	c.Put(shelf+"log/"+o.Who, []byte(string(log)+" "+string(decimal(o.N))))
	c.Add(shelf+"count/"+o.Who, 1)
	c.Add(shelf+"total", 1)
}

func pay(c *guest.Call, o order) {
	note(c, o)
	c.Send(o.Function, o.To, "credit", c.Argument())
	c.Request(guest.Request{Endpoint: "bank", Path: "/paid", Body: c.Argument(), OnResponse: "cleared", Context: c.Argument(), InOrder: true})
	c.After(o.Who+string(decimal(o.N)), lifetime, "ring", c.Argument())
	end := decimal(c.Now().Add(lifetime).UnixMilli())
	c.PutFor("lease/"+o.Who, end, lifetime)
	c.Put("end/"+o.Who, end)
	c.AddFor("hits", 1, lifetime)
}

// renege makes a request in a call that fails.
func renege(c *guest.Call) ([]byte, error) {
	c.Request(guest.Request{Endpoint: "bank", Path: "/reneged", Body: c.Argument()})
	return nil, errors.New("it has changed its mind")
}

func cleared(c *guest.Call) ([]byte, error) {
	var response struct {
		Status  int
		Body    string
		Context order
	}
	var echoed order
	if json.Unmarshal(c.Argument(), &response) == nil && json.Unmarshal([]byte(response.Body), &echoed) == nil && response.Status == 200 && echoed == response.Context {
		c.Add(shelf+"cleared/"+echoed.Who, echoed.N)
	}
	return []byte("{}"), nil
}

func fragile(do func(*guest.Call, order)) guest.Handler {
	return handler(func(c *guest.Call, o order) {
		if do(c, o); broken {
			panic("a bad deploy")
		}
	})
}

func show(c *guest.Call) ([]byte, error) {
	keys := map[string]string{}
	for key, value := range c.Scan("") {
		keys[strings.TrimPrefix(key, shelf)] = string(value)
	}
	if string(c.Argument()) == `{"now":true}` {
		keys["now"] = string(decimal(c.Now().UnixMilli()))
	}
	return json.Marshal(keys)
}

func move(c *guest.Call, other, shelf string) error {
	var keys []string
	for key := range c.Scan(other) {
		keys = append(keys, key)
	}
	for _, key := range keys {
		if value, _ := c.Get(key); strings.HasPrefix(key, other+"log/") {
			c.Put(shelf+key[len(other):], value)
		} else {
			c.Add(shelf+key[len(other):], c.Count(key))
		}
		c.Delete(key)
	}
	return nil
}

func define(name string, level guest.Level) *guest.Function {
	f := guest.Define(name, level)
	for i := range steps {
		f.Migration(strconv.Itoa(i), func(c *guest.Call) error { return move(c, shelves[i%2], shelves[(i+1)%2]) })
	}
	return f.Feed().
		Read("show", guest.AnyPlayer, show).
		Write("note", guest.AnyPlayer, handler(note)).
		Write("place", guest.AnyPlayer, handler(func(c *guest.Call, o order) { c.Put("at/"+o.Who, decimal(o.N)) })).
		Write("pay", guest.AnyPlayer, handler(pay)).
		Write("renege", guest.AnyPlayer, renege).
		Write("cleared", guest.NoPlayers, cleared).
		Write("credit", guest.NoPlayers, fragile(func(c *guest.Call, o order) { note(c, order{Who: "from-" + o.Who, N: o.N}) })).
		Write("ring", guest.NoPlayers, fragile(func(c *guest.Call, o order) { c.Add(shelf+"rung/"+o.Who, o.N) })).
		Write("wind", guest.NoPlayers, handler(func(c *guest.Call, _ order) {
			c.Put("wound", decimal(c.Now().UnixMilli()))
			c.Every("tick", period, "tick", []byte("{}"))
		})).
		Write("tick", guest.NoPlayers, fragile(func(c *guest.Call, _ order) {
			c.Add(shelf+"ticks", 1+c.SkippedTicks())
			c.Put("ticked", decimal(c.Now().UnixMilli()))
		}))
}

var _ = []*guest.Function{
	define("strict", guest.Strict), define("bounded", guest.Bounded), define("causal", guest.Causal), define("local", guest.Causal).LocalKeys("at/"),
}

func main() {}
