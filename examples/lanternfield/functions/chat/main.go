// A team's chat. Its lines are numbered, so a watch with a cursor gets each once. Whoever watches who is online counts as that.
package main

import (
	"errors"
	"fmt"
	"time"

	"tagalong/guest"
	"tagalong/guest/typed"
)

var chat = guest.Define("chat", guest.Strict).
	Write("say", guest.AnyPlayer, typed.Handler(say)).
	Read("since", guest.AnyPlayer, typed.Handler(since)).
	Read("online", guest.AnyPlayer, typed.Handler(online)).
	Attendance(guest.Attendance{Watch: "online", Joined: joined, Left: left})

const (
	kept, page  = 2000, 100 // lines
	forNewcomer = 5
	listed      = 100 // players
	lineBytes   = 500
)

// A Line is what a player has said.
type Line struct {
	N    int64  `json:"n"`
	From string `json:"from"`
	Text string `json:"text"`
}

// News has the lines up to the Nth. As an argument it asks for those after that, or with no N for the last few.
type News struct {
	N     *int64 `json:"n"`
	Lines []Line `json:"lines"`
}

func keyOf(n int64) string { return fmt.Sprintf("line/%012d", n) }

func say(c *guest.Call, line Line) (typed.None, error) {
	if line.From = c.Caller().ID; line.Text == "" || len(line.Text) > lineBytes {
		return typed.None{}, errors.New("a line has 1 to 500 bytes")
	}
	line.N = c.Add("said", 1)
	c.PutFor(keyOf(line.N), typed.JSON(line), 24*time.Hour)
	c.Delete(keyOf(line.N - kept))
	return typed.None{}, nil
}

func since(c *guest.Call, seen News) (News, error) {
	said := c.Count("said")
	n := max(said-forNewcomer, 0)
	if seen.N != nil {
		n = min(*seen.N, said) // a restore may have turned the chat back
	}
	news := News{&n, []Line{}}
	for _, line := range typed.Each[Line](c.ScanFrom("line/", keyOf(max(n, 0)+1), page)) {
		n, news.Lines = line.N, append(news.Lines, line)
	}
	return news, nil
}

// A Mate is online, since a time in Unix milliseconds.
type Mate struct {
	Player string `json:"player"`
	Since  int64  `json:"since"`
}

func joined(c *guest.Call) error {
	c.Put("online/"+c.Caller().ID, typed.JSON(Mate{c.Caller().ID, c.Now().UnixMilli()}))
	return nil
}

func left(c *guest.Call) error {
	c.Delete("online/" + c.Caller().ID)
	return nil
}

func online(c *guest.Call, _ typed.None) ([]Mate, error) {
	return typed.List[Mate](c.ScanFrom("online/", "", listed)), nil
}

func main() {}
