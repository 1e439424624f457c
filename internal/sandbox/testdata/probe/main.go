// Command probe is a guest that uses the whole SDK, and misbehaves on request.
package main

import (
	"bytes"
	"fmt"
	old "math/rand"
	"math/rand/v2"
	"os"
	"runtime"
	"time"

	"tagalong/guest"
	"tagalong/guest/typed"
)

var (
	leftover string
	hoard    [][]byte
)

type step struct {
	Op, Key, Value string
	N              int64
}

func init() {
	f := guest.Define("probe", guest.Bounded).Bound(500*time.Millisecond).
		Write("steps", guest.AnyPlayer, typed.Handler(steps)).
		Read("readSteps", guest.OwnPlayer, typed.Handler(steps)).
		Read("nest", guest.NoPlayers, typed.Handler(func(_ *guest.Call, depth int) (int, error) { return nest(depth), nil })).
		Migration("2", func(c *guest.Call) error { c.Put("step", []byte("2")); return nil }).
		Migration("1", func(*guest.Call) error { panic("out of lanterns") }).
		Migrate(func(c *guest.Call, from, to uint64) error { return fmt.Errorf("from %d to %d", from, to) })
	for name, method := range map[string]func(c *guest.Call) any{
		"who": func(c *guest.Call) any {
			return []any{c.Function(), c.Group(), c.Caller().Kind, c.Caller().ID, c.Now().UnixMilli(), time.Now().UnixMilli()}
		},
		"dice": func(c *guest.Call) any { return []any{c.Rand().Uint32(), rand.Uint32(), old.Uint32()} },
		"remember": func(c *guest.Call) any {
			before := leftover
			leftover = string(c.Argument())
			return before
		},
		// Gives the bytes that weren't zero at first or were changed later, and the argument after spoiling a copy.
		"buffers": func(c *guest.Call) any {
			clear(c.Argument())
			var all [][]byte
			wrong := 0
			for i := 1; i <= 50; i++ {
				b := c.Buffer(100 * i)[:100*i]
				wrong += len(b) - bytes.Count(b, []byte{0})
				all = append(all, append(b[:0], bytes.Repeat([]byte{byte(i)}, len(b))...))
				_ = append(b, 0xff)
			}
			for i, b := range all {
				wrong += len(b) - bytes.Count(b, []byte{byte(i + 1)})
			}
			return c.Join(fmt.Sprint(wrong), "", " ", string(c.Argument()))
		},
		"effects": func(c *guest.Call) any {
			c.PutFor("k", []byte("1"), time.Minute)
			c.Send("f", "g", "m", []byte("2"))
			c.After("once", time.Second, "steps", []byte("3"))
			c.Every("often", time.Minute, "steps", []byte("4"))
			c.CancelTimer("old")
			return struct{}{}
		},
		"log": func(c *guest.Call) any {
			c.Log("one")
			fmt.Println("two")
			return struct{}{}
		},
		"crash": func(c *guest.Call) any { c.Put("k", nil); panic("out of lanterns") },
		"spin": func(*guest.Call) any {
			for {
			}
		},
		"recurse": func(*guest.Call) any { return recurse(0) },
		"hoard": func(*guest.Call) any {
			for {
				hoard = append(hoard, make([]byte, 1<<20))
			}
		},
		"churn": func(*guest.Call) any {
			for range 2000 {
				hoard = [][]byte{make([]byte, 64<<10)}
			}
			runtime.GC()
			return struct{}{}
		},
		"flood": func(c *guest.Call) any {
			for value := make([]byte, 64<<10); ; {
				c.Put("k", value)
			}
		},
		"file":  func(*guest.Call) any { _, err := os.ReadFile("main.go"); return err != nil },
		"block": func(*guest.Call) any { select {} },
		"sleep": func(*guest.Call) any { time.Sleep(1000 * time.Hour); return nil },
		"exit":  func(*guest.Call) any { os.Exit(0); return nil },
	} {
		f.Write(name, guest.NoPlayers, func(c *guest.Call) ([]byte, error) { return typed.JSON(method(c)), nil })
	}
}

func nest(depth int) int {
	if depth == 0 {
		return 0
	}
	return nest(depth-1) + 1
}

func recurse(n int) int { return recurse(n+1) + 1 }

func steps(c *guest.Call, steps []step) ([]string, error) {
	seen := []string{}
	for _, s := range steps {
		switch s.Op {
		case "put":
			c.Put(s.Key, typed.JSON(s.Value))
		case "delete":
			c.Delete(s.Key)
		case "add":
			seen = append(seen, fmt.Sprint(c.Add(s.Key, s.N), c.Count(s.Key)))
		case "get":
			value, _ := typed.Get[string](c, s.Key)
			seen = append(seen, value)
		case "scan":
			for key, value := range c.ScanFrom(s.Key, s.Value, int(s.N)) {
				seen = append(seen, key+"="+string(value))
			}
		}
	}
	return seen, nil
}

func main() {}
