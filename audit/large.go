package main

import (
	"errors"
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

// fork leaves a large group's owner with a write that never commits, while the others commit one of their own.
// Once that node owns the group again, it must show just what its successor did.
func (r *run) fork() error {
	if err := r.settle(); err != nil {
		return err
	}
	g := kinds[len(kinds)-1].named("forked", r.now().Milliseconds())
	r.loadBallast(g)
	l, ok := r.cluster.inspect(r.everyone[0], g.name)
	if !ok {
		return errors.New("a healthy cluster knows no layout")
	}
	other := pick(r.random, r.except([]string{l.Owner}))
	send := func(entry, method, body string) reply {
		return r.cluster.send(time.Second, entry, "POST", "/v1/call/"+g.name+"/"+method, body, "Tagalong-Timeout-Ms", "500")
	}
	err := r.during("partition", []string{l.Owner}, func() error {
		send(l.Owner, "put", `{"key":"doomed","value":"x"}`)
		r.eventually(majorityWorks, takeoverLimit, g.name+" without "+l.Owner, func() error { return send(other, "put", `{"key":"kept","value":"y"}`).err() })
		return r.linger(2 * time.Second)()
	})
	show := func() (shown string) {
		for _, key := range []string{"doomed", "kept"} {
			var got reply
			r.eventually(answers, takeoverLimit, g.name, func() error {
				got = send(other, "get", `{"key":"`+key+`"}`)
				return got.err()
			})
			shown += got.body
		}
		return shown
	}
	before := show()
	r.eventually(answers, 30*time.Second, "moving "+g.name+" back", func() error {
		return r.cluster.send(10*time.Second, other, "POST", "/v1/groups/"+g.name+"/move", fmt.Sprintf(`{"to":%q}`, l.Owner)).err()
	})
	after := show()
	r.try(linearizable, after == before && strings.Contains(after, `"y"`), "%s showed %s, and back at %s it shows %s", g.name, before, l.Owner, after)
	r.weighBallast(g)
	return err
}
