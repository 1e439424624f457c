package eager

import "time"

// A Reader is told when its connection may have more to read, and must then Read until ErrDry or an error.
// Calls may overlap, and must not block. ToEnd is for Expect.
type Reader interface{ Readable(toEnd bool) }

// ErrDry is what Read gives, after Expect, in place of waiting. TLS passes it on, and can be read again later.
var ErrDry error = dry{}

type dry struct{}

func (dry) Error() string   { return "nothing to read yet" }
func (dry) Timeout() bool   { return false }
func (dry) Temporary() bool { return true }

// Expect has Read ask the kernel again, and never wait. A read that doesn't fill its buffer has emptied the socket,
// which spares the next its system call; but the end of the stream may lie right behind, and toEnd looks for it.
func (s *Conn) Expect(toEnd bool) { s.watched, s.filled, s.toEnd = true, true, toEnd }

// Watch tells r of all that comes on an open connection from now on, and of its Close. Nothing else may be reading or writing it.
// Without a Poller, that takes a goroutine.
func (s *Conn) Watch(p *Poller, r Reader) {
	s.reader.Store(&r)
	if p != nil && s.Detach() == nil {
		s.setPoller(p)
		if p.add(s, r) != nil {
			s.Abort()
		}
		return
	}
	if s.SetReadDeadline(time.Time{}) != nil {
		s.Abort()
	}
	s.unwatched = make(chan struct{})
	go func() {
		defer close(s.unwatched)
		_ = s.attached.Read(func(uintptr) bool { go r.Readable(true); return false })
	}()
}

// Unwatch makes Read block again. Nothing else may be reading or writing.
func (s *Conn) Unwatch() error {
	s.reader.Store(nil)
	if s.watched = false; s.poller != nil {
		s.poller.remove(s)
		s.setPoller(nil)
		return s.attach()
	}
	_ = s.SetReadDeadline(time.Unix(1, 0))
	<-s.unwatched
	return s.SetReadDeadline(time.Time{})
}

func (s *Conn) setPoller(p *Poller) {
	s.handle.Lock()
	defer s.handle.Unlock()
	s.poller = p
}

// Ready is a Reader that a Poller has news for.
type Ready struct {
	reader Reader
	toEnd  bool
}

// Tell passes the news on.
func (r Ready) Tell() { r.reader.Readable(r.toEnd) }
