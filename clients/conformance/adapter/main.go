// Adapter lets the conformance suite drive the Go client. See docs/internals/conformance.md.
package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"

	"tagalong/client"
)

type adapter struct {
	*client.Client
	watches map[string]context.CancelFunc
}

func main() {
	a := adapter{watches: map[string]context.CancelFunc{}}
	lines := bufio.NewScanner(os.Stdin)
	for lines.Buffer(nil, 8<<20); lines.Scan(); {
		fields := strings.Split(lines.Text(), "\t")
		a.obey(tag(fields[0]), fields[1], fields[2:])
	}
}

func (a *adapter) obey(t tag, verb string, o []string) {
	ctx := context.Background()
	switch verb {
	case "connect":
		var err error
		a.Client, err = client.Dial(ctx, client.Config{TokenSource: func(context.Context) (string, error) {
			token, err := os.ReadFile(o[0])
			return string(token), err
		}}, o[1:]...)
		t.end(err, "")
	case "entries":
		entries := make([]client.Entry, len(o))
		for i, pair := range o {
			entries[i].Name, entries[i].URL, _ = strings.Cut(pair, "=")
		}
		a.SetEntries(entries...)
		t.print("ok")
	case "move":
		go func() { t.end(a.MoveTo(ctx, number(o[0]), number(o[1])), "") }()
	case "entry":
		t.print("ok", a.Entry())
	case "here":
		a.Here(o[0])
		t.print("ok")
	case "follow":
		a.Follow(o[0], o[1])
		t.print("ok")
	case "give-up-when-behind":
		a.GiveUpWhenBehind(o[0], o[1])
		t.print("ok")
	case "call":
		req := request(o)
		req.Timeout, req.ID = time.Duration(number(o[4]))*time.Millisecond, o[5]
		a.Go(req, func(reply client.Reply, err error) {
			saved := map[bool]string{true: "yes", false: "none"}[reply.Saved == client.SavedYes]
			if reply.Saved == client.SavedLocal {
				saved = "local"
			}
			t.end(err, reply.ID, string(reply.Result), reply.Entry, saved, reply.ID)
		})
	case "watch":
		ctx, a.watches[string(t)] = context.WithCancel(ctx)
		go a.watch(ctx, t, o)
	case "stop":
		a.watches[o[0]]()
		t.print("ok")
	case "session":
		t.print("ok", a.Session(o[0], o[1]))
	case "add-session":
		a.AddSession(o[0], o[1], o[2])
		t.print("ok")
	case "name":
		go func() {
			name, err := a.Names(o[0], o[1]).Next(ctx)
			t.end(err, "", name)
		}()
	case "flush":
		go func() { t.end(a.Flush(ctx), "") }()
	case "close":
		go a.close(t)
	default:
		panic("there is no command " + verb)
	}
}

func (a *adapter) watch(ctx context.Context, t tag, o []string) {
	replies := a.Watch(ctx, request(o))
	if len(o) > 4 {
		replies = a.WatchSince(ctx, request(o), o[4])
	}
	for reply, err := range replies {
		if err != nil && ctx.Err() == nil {
			t.end(err, "")
			return
		}
		if err == nil {
			t.print("result", string(reply.Result), reply.Entry, strconv.FormatBool(reply.SessionLost))
		}
	}
	t.print("ok")
}

func (a *adapter) close(t tag) {
	var fields []string
	if unsaved, ok := errors.AsType[*client.UnsavedError](a.Close()); ok {
		for i, req := range unsaved.Writes {
			fields = append(fields, req.Function, req.Group, req.Method, unsaved.Sessions[i])
		}
	}
	t.print("ok", fields...)
}

func request(o []string) client.Request {
	return client.Request{Function: o[0], Group: o[1], Method: o[2], Argument: []byte(o[3])}
}

func number(text string) float64 {
	n, err := strconv.ParseFloat(text, 64)
	if err != nil {
		panic(err)
	}
	return n
}

// A tag names a command.
type tag string

func (t tag) end(err error, id string, fields ...string) {
	if err == nil {
		t.print("ok", fields...)
		return
	}
	failure, ok := errors.AsType[*client.Error](err)
	if !ok {
		panic(err)
	}
	applied := map[bool]string{true: "unknown", false: "no"}[failure.MaybeApplied]
	t.print("error", string(failure.Code), applied, id, strings.ReplaceAll(err.Error(), "\n", " "))
}

func (t tag) print(kind string, fields ...string) {
	fmt.Println(strings.Join(append([]string{string(t), kind}, fields...), "\t"))
}
