// Driver lets the audit use the Go client as a black box: JSON lines of commands in, and of outcomes out. driver.mjs is its twin.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"log"
	"os"
	"sync"

	"tagalong/client"
)

type command struct {
	Tag                         int
	Do, Function, Group, Method string
	Argument                    json.RawMessage
	URLs                        []string
	Flood                       flood
}

type outcome struct {
	Tag                              int
	Code, Detail                     string
	MaybeApplied, Local, SessionLost bool
	Result                           json.RawMessage `json:",omitempty"`
	Unsaved                          int
}

var printing sync.Mutex

func tell(o outcome) {
	printing.Lock()
	defer printing.Unlock()
	_ = json.NewEncoder(os.Stdout).Encode(o)
}

func outcomeOf(tag int, reply client.Reply, err error) outcome {
	if err == nil {
		return outcome{Tag: tag, Result: reply.Result, Local: reply.Saved == client.SavedLocal, SessionLost: reply.SessionLost}
	}
	if e, ok := errors.AsType[*client.Error](err); ok {
		return outcome{Tag: tag, Code: string(e.Code), Detail: e.Detail, MaybeApplied: e.MaybeApplied}
	}
	return outcome{Tag: tag, Code: "other", Detail: err.Error(), MaybeApplied: true}
}

func entriesAt(urls []string) (entries []client.Entry) {
	for _, url := range urls {
		entries = append(entries, client.Entry{URL: url})
	}
	return entries
}

func main() {
	ctx, config := context.Background(), client.Config{Token: os.Getenv("TAGALONG_TOKEN")}
	player, err := client.Dial(ctx, config, os.Args[1:]...)
	if err != nil {
		log.Fatal(err)
	}
	for commands := json.NewDecoder(os.Stdin); ; {
		var c command
		if commands.Decode(&c) != nil {
			return
		}
		request := client.Request{Function: c.Function, Group: c.Group, Method: c.Method, Argument: c.Argument}
		switch c.Do {
		case "call":
			player.Go(request, func(reply client.Reply, err error) { tell(outcomeOf(c.Tag, reply, err)) })
		case "watch":
			go func() {
				for reply, err := range player.Watch(ctx, request) {
					tell(outcomeOf(c.Tag, reply, err))
				}
			}()
		case "enter":
			player.SetEntries(entriesAt(c.URLs)...)
		case "close":
			o := outcome{Tag: c.Tag}
			if unsaved, ok := errors.AsType[*client.UnsavedError](player.Close()); ok {
				o.Unsaved = len(unsaved.Writes)
			}
			tell(o)
		case "flood":
			result, _ := json.Marshal(c.Flood.run(config, c.URLs))
			tell(outcome{Tag: c.Tag, Result: result})
		}
	}
}
