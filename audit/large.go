package main

import (
	"fmt"
	"strconv"
	"strings"
	"time"
)

// A large register's values are padded, each to a length and with a pattern of its own, so a stray byte from another call shows.
func isLarge(group string) bool { return strings.HasPrefix(group, "kv/register-large") }

func padded(value string) string {
	n, _ := strconv.Atoi(value)
	size := 30 << (n % 10)
	return strings.Repeat(value+" ", 1+(size+n*7919%size)/(len(value)+1))
}

// unpad reports whether a value is whole, and cuts it to its number.
func unpad(value *string) bool {
	number, _, _ := strings.Cut(*value, " ")
	whole := *value == padded(number)
	*value = number
	return whole
}

// ballast is the keys that make a group too large to be copied in one piece. Each is written once.
func ballast(g group, visit func(w call)) {
	for i := range 24 {
		visit(call{Group: g.name, Level: g.level, Method: "put", ID: fmt.Sprint("ballast-", i), Argument: argument{Key: fmt.Sprint("ballast", i), Value: fmt.Sprint(9 + 10*i)}})
	}
}

// loadBallast and weighBallast stay out of the record, whose registers have one key.
func (r *run) loadBallast(g group) {
	ballast(g, func(w call) {
		verb, path, body := w.request()
		r.try(answers, within(takeoverLimit, func() bool {
			return r.cluster.send(takeoverLimit, r.everyone[0], verb, path, body, "Idempotency-Key", w.ID).status == 200
		}), "writing %s of %s", w.Argument.Key, g.name)
	})
}

func (r *run) weighBallast(g group) {
	ballast(g, func(read call) {
		read.Method = "get"
		verb, path, body := read.request()
		got := r.cluster.send(10*time.Second, pick(r.random, r.everyone), verb, path, body)
		malformed := read.takeResult(got)
		r.try(linearizable, malformed == "" && orEmpty(read.Result.Value) == read.Argument.Value, "%s of %s is %.80s %s", read.Argument.Key, g.name, got.body, malformed)
	})
}
