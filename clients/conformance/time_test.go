package conformance

import (
	"fmt"
	"net"
	"time"

	"github.com/coder/websocket"

	"tagalong/internal/api/record"
)

// These are about the time that a call says it was sent at, which shows a node that it has been frozen.

func entryThatWasFrozen(s *stage) {
	s.a.plays(serve)
	p := s.attach(s.a)
	p.call(g, "get", "")
	p.call(g, "get", "before")
	s.locked(func() { s.a.skew = -30 * time.Minute })
	s.a.hangUp()
	p.call(g, "get", "")
	p.call(g, "get", "after")
	before, after := s.a.gets("a call", with("before")).Sent, s.a.gets("a call", with("after")).Sent
	equal(s, "the call's time has gone back", after.Before(before.Add(-time.Second)), false)
}

// An entry may be paused between making a Pong and sending it. So as to be brief, this Pong is dated as if it had waited longer.
func latePong(s *stage) {
	var socket *websocket.Conn
	var pong record.Record
	s.locked(func() {
		s.a.takesPong = func(to *websocket.Conn, made record.Record) { socket, pong, s.a.takesPong = to, made, nil }
	})
	p := s.attach(s.a)
	first := p.start(g, "put", "first")
	await(s, "the silent entry is pinged", func() (pinged bool) {
		s.locked(func() { pinged = socket != nil })
		return pinged
	})
	s.a.plays(save)
	before := first.reply().id
	time.Sleep(5500 * time.Millisecond)
	pong.Time -= 20_000
	s.locked(func() { s.a.send(socket, pong) })
	p.call(g, "put", "answered behind the Pong")
	after := p.call(g, "put", "last").id
	equal(s, after+" is above "+before, after > before, true)
}

// An app may be suspended between its Auth and the Welcome.
func lateWelcome(s *stage) {
	s.a.plays(save)
	p := s.attach(s.a)
	before := p.call(g, "put", "first").id
	time.Sleep(5500 * time.Millisecond)
	s.locked(func() {
		s.a.send(s.a.attempts[0].socket, record.Record{Type: record.Welcome, Node: "a", Time: s.a.now() - 20_000})
	})
	p.call(g, "put", "answered behind the Welcome")
	after := p.call(other, "put", "last").id
	equal(s, after+" is above "+before, after > before, true)
}

// timeSent gives the time that a new read brings to entry a, or zero if it has none.
func (s *stage) timeSent(p *phone) time.Time {
	argument := fmt.Sprint(len(s.a.got(anything)))
	p.call(g, "get", argument)
	switch sent := s.a.gets("the read", with(argument)).Sent; {
	case sent.IsZero():
		s.Fatal("with 0 for its time, the entry goes by the request ID's date")
	case sent.UnixMilli() > 1:
		return sent
	}
	return time.Time{}
}

func firstEntryWasFrozen(s *stage) {
	s.locked(func() { s.a.skew, s.b.skew = 48*time.Hour-time.Minute, 48*time.Hour })
	s.a.plays(serve)
	p := s.attach(s.a)
	s.a.hangUp()
	equal(s, "the time, on one node's word", s.timeSent(p), time.Time{})
	s.setEntries(p, s.a, s.b)
	await(s, "the standby's word has come", func() bool { return !s.timeSent(p).IsZero() })
	began := time.Now()
	equal(s, "the time is the frozen entry's", s.timeSent(p).Before(began.Add(48*time.Hour-30*time.Second)), false)
}

// A game server may have one entry. Its bounded reads would all go to a quorum.
func ownDateStandsInForAStandby(s *stage) {
	mute, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		s.Fatal(err)
	}
	defer func() { _ = mute.Close() }()
	s.a.plays(serve)
	p := s.attach(s.a)
	await(s, "a lone entry is sent the time", func() bool {
		s.a.hangUp() // on a busy machine, the time that it has told may have come late
		p.call(g, "get", "")
		return !s.timeSent(p).IsZero()
	})
	p.do("entries", "a="+s.a.url, "b=http://"+mute.Addr().String())
	await(s, "none is sent while a standby connects", func() bool { return s.timeSent(p).IsZero() })
}
