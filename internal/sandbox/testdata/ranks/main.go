// Command ranks has the host rank and search, beside the scans that do the same.
package main

import (
	"cmp"
	"encoding/json"
	"iter"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"tagalong/guest"
)

func keys[V any](found iter.Seq2[string, V]) (list []byte, _ error) {
	for key := range found {
		list = append(append(list, key...), ' ')
	}
	return list, nil
}

type ranked struct {
	key  string
	rank float64
}

func sorted(all []ranked, n int) (list []byte, _ error) {
	slices.SortStableFunc(all, func(a, b ranked) int { return cmp.Compare(a.rank, b.rank) })
	for _, r := range all[:min(len(all), n)] {
		list = append(append(list, r.key...), ' ')
	}
	return list, nil
}

func endless(ask func(*guest.Call)) func(*guest.Call) ([]byte, error) {
	return func(c *guest.Call) ([]byte, error) {
		for {
			ask(c)
		}
	}
}

var _ = guest.Define("ranks", guest.Strict).
	Read("top", guest.NoPlayers, func(c *guest.Call) ([]byte, error) { return keys(c.Top("n/", 20)) }).
	Read("bottom", guest.NoPlayers, func(c *guest.Call) ([]byte, error) { return keys(c.Bottom("n/", 2)) }).
	Read("near", guest.NoPlayers, func(c *guest.Call) ([]byte, error) { return keys(c.Near("p/", 0, 0, 200)) }).
	Read("rank", guest.NoPlayers, func(c *guest.Call) ([]byte, error) {
		return json.Marshal([]int{c.Rank("n/", string(c.Argument())), c.RankFromBottom("n/", string(c.Argument()))})
	}).
	Read("from", guest.NoPlayers, func(c *guest.Call) ([]byte, error) {
		rank, err := strconv.Atoi(string(c.Argument()))
		top, _ := keys(c.TopFrom("n/", rank, 2))
		bottom, _ := keys(c.BottomFrom("n/", rank, 2))
		return slices.Concat(top, []byte("/ "), bottom), err
	}).
	Read("ahead", guest.NoPlayers, func(c *guest.Call) ([]byte, error) {
		return json.Marshal([]int{c.CountAbove("n/", 6, string(c.Argument())), c.CountBelow("n/", 6, string(c.Argument()))})
	}).
	Read("endless top", guest.NoPlayers, endless(func(c *guest.Call) { _, _ = keys(c.Top("n/", 1)) })).
	Read("endless near", guest.NoPlayers, endless(func(c *guest.Call) { _, _ = keys(c.Nearest("p/", 0, 0, 200, 1)) })).
	Read("endless rank", guest.NoPlayers, endless(func(c *guest.Call) { c.Rank("n/", "n/7") })).
	Read("top by scan", guest.NoPlayers, func(c *guest.Call) ([]byte, error) {
		var all []ranked
		for key, n := range c.ScanCounts("n/") {
			all = append(all, ranked{key, -float64(n)})
		}
		return sorted(all, 20)
	}).
	Read("near by scan", guest.NoPlayers, func(c *guest.Call) ([]byte, error) {
		var all []ranked
		for key, value := range c.Scan("p/") {
			var p struct{ Lat, Lon float64 }
			if err := json.Unmarshal(value, &p); err != nil {
				return nil, err
			}
			if metres := math.Hypot(p.Lat, p.Lon) * 111_195.08; metres <= 200 {
				all = append(all, ranked{key, metres})
			}
		}
		return sorted(all, len(all))
	}).
	Write("change", guest.NoPlayers, func(c *guest.Call) ([]byte, error) {
		c.Add("n/a", 10)
		c.Delete("n/b")
		c.Put("n/new", []byte("5"))
		c.PutFor("n/ended", []byte("99"), 0)
		c.PutFor("p/new", []byte(`{"lat":0,"lon":0}`), time.Minute)
		c.Put("p/a", []byte(`{"lat":1,"lon":1}`))
		top, _ := keys(c.Top("n/", 20))
		near, _ := keys(c.Near("p/", 0, 0, 200))
		return append(top, near...), nil
	}).
	Read("caller", guest.NoPlayers, func(c *guest.Call) ([]byte, error) { return []byte(c.Caller().ID), nil }).
	Read("dice", guest.NoPlayers, func(c *guest.Call) ([]byte, error) { return []byte{byte(c.Rand().Int())}, nil }).
	Read("global dice", guest.NoPlayers, func(*guest.Call) ([]byte, error) { return []byte{byte(rand.Int())}, nil })

func main() {}
