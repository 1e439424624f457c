package client

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"tagalong/internal/api/record"
)

const (
	soundEvery = 100 * time.Millisecond
	// A connection that owes answers is pinged when it has been quiet this long, and doubted when the pong is this late.
	soundAfter = 400 * time.Millisecond
	pongWithin = 200 * time.Millisecond
	maxRestMs  = 10_000
	// While the others answer, the address has not changed, and the entry is more likely slow. A crowd's handshakes would keep it so.
	aloneFor = 3 * time.Second
	// slowestByte is the time that a byte ahead of the ping may take, on a poor radio link.
	slowestByte = time.Second / (16 << 10)
	// An entry's Ping may wait behind what it has sent. So a client that only receives speaks unasked, after so many bytes and so often.
	heartbeatAfterBytes = 8 << 10
	heartbeatEvery      = time.Second
)

// withTimeToCarry is the timeout for a call that the Client makes by itself, and would otherwise repeat without end on a poor link.
func withTimeToCarry(timeout time.Duration, req *Request) time.Duration {
	return timeout + time.Duration(max(len(req.Argument)-smallArgument, 0))*slowestByte
}

// A lifeline finds out that a connection has died in silence, as all do when a phone's address changes. Silence alone could be
// a stalled entry, which is better waited for; but not if the entry answers on a new connection. The link's lock guards it.
type lifeline struct {
	timer     *time.Timer
	since     time.Time // when it began to keep watch; zero while it doesn't
	asked     time.Time // of the ping that nothing has followed, if there is one
	excused   time.Time // when its entry was last known to be out. Only a probe uses it, and needs no lock
	roundTrip time.Duration
	rest      time.Duration // that a crowded entry has asked of those who only watch
	unheard   int           // bytes sent since the entry last spoke
	backlog   int           // bytes from before then that may be ahead of the ping too
	received  int           // bytes since it last sent any
	beatAt    time.Time     // of its last heartbeat
	probing   bool
	dozing    bool // its timer is set for when the silence can be borne no longer
}

// noteSent lets small records behind the ping excuse only as much as may be ahead of it. Else a stream of them would excuse any silence.
func (line *lifeline) noteSent(bytes int) {
	if !line.asked.IsZero() && bytes <= smallArgument {
		bytes = min(bytes, line.backlog)
		line.backlog -= bytes
	}
	line.unheard, line.received = line.unheard+bytes, 0
}

// expectAnswers needs the link's lock.
func (l *link) expectAnswers() {
	switch line := &l.lifeline; {
	case line.dozing:
		line.dozing = false
		line.timer.Reset(soundEvery)
	case !line.since.IsZero():
	case line.timer == nil:
		line.since, line.timer = time.Now(), time.AfterFunc(soundEvery, l.sound)
	default:
		line.since = time.Now()
		line.timer.Reset(soundEvery)
	}
}

// noteHeard is told of every piece of a message, so that a long one isn't taken for silence.
func (l *link) noteHeard(bytes int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	line := &l.lifeline
	if l.heard, line.unheard = time.Now(), 0; !line.asked.IsZero() {
		line.roundTrip, line.asked = min(l.heard.Sub(line.asked), time.Second), time.Time{}
	}
	if line.received += bytes; line.received >= heartbeatAfterBytes && l.heard.Sub(line.beatAt) >= heartbeatEvery {
		line.beatAt = l.heard
		l.queue(&record.Record{Type: record.Cancel}) // of no watch, so it has no answer
	}
}

func (l *link) sound() {
	l.mu.Lock()
	defer l.mu.Unlock()
	line, c, next := &l.lifeline, l.news.connection, soundEvery
	if line.dozing = false; len(l.pending) == 0 && line.asked.IsZero() || l.news.failure != nil {
		line.since = time.Time{}
		return
	}
	switch {
	case line.probing: // which sets the timer when it ends
		return
	case c == nil:
	case line.asked.IsZero():
		if left := l.silenceBorne() - min(time.Since(l.heard), time.Since(line.since)); left <= 0 {
			l.ask()
		} else if left > soundEvery {
			next, line.dozing = left, true
		}
	case l.pongIsLate():
		line.probing = true
		go l.probe(c, line.asked)
	}
	line.timer.Reset(next)
}

// pongIsLate needs the link's lock.
func (l *link) pongIsLate() bool {
	line := &l.lifeline
	late := time.Since(line.asked) - max(pongWithin, 2*line.roundTrip)
	return late >= 0 && late >= time.Duration(l.pool.allowance.excuses(l.uploading(), l.heard))*slowestByte
}

// uploading needs the link's lock. An argument may still be on its way although the entry has spoken since, as to a watch.
func (l *link) uploading() int {
	ahead := 0
	for _, a := range l.pending {
		if !a.watching {
			ahead += max(len(a.request.Argument)-smallArgument, 0)
		}
	}
	return max(ahead, l.lifeline.unheard)
}

func (l *link) restFor(ms int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.lifeline.rest = time.Duration(min(ms, maxRestMs)) * time.Millisecond
}

// silenceBorne needs the link's lock.
func (l *link) silenceBorne() time.Duration {
	if l.lifeline.rest <= soundAfter {
		return soundAfter
	}
	for _, a := range l.pending {
		if !a.watching {
			return soundAfter
		}
	}
	return l.lifeline.rest
}

// ask needs the link's lock.
func (l *link) ask() {
	if l.news.connection != nil && l.lifeline.asked.IsZero() {
		l.ping()
		open := 0
		for _, a := range l.pending {
			open += a.bytes
		}
		l.lifeline.asked, l.lifeline.backlog = time.Now(), max(open-l.lifeline.unheard, 0)
		l.expectAnswers()
	}
}

// probe drops a connection that is still silent after the entry has answered on another, and tests the Pool's others.
func (l *link) probe(c *connection, asked time.Time) {
	next, owed := soundEvery, asked
	if l.lifeline.excused.After(asked) { // or a cell's probes would all leave as its entry resumes
		owed = l.lifeline.excused
	}
	if l.knownToBeOut() {
		next, l.lifeline.excused = time.Second, time.Now()
	} else if l.warnWatchers(); time.Since(owed) < aloneFor+rand.N(aloneFor) && l.silentAlone(owed) {
		next = soundAfter
	} else if l.awaits(asked) && l.answersAfresh() {
		time.Sleep(soundEvery / 2) // an entry that has just resumed answers both at once
		l.mu.Lock()
		dead := l.lifeline.asked.Equal(asked)
		if dead {
			l.pool.allowance.noteDropped(l.uploading(), asked)
		}
		l.mu.Unlock()
		if dead {
			for _, other := range l.pool.allLinks() { // first, so that their pings are ahead of the calls that move there
				other.mu.Lock()
				other.ask()
				other.mu.Unlock()
			}
			c.dead.Store(true)
			c.drop()
		}
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.lifeline.probing = false; l.alive.Err() == nil {
		l.lifeline.timer.Reset(next)
	}
}

func (l *link) awaits(asked time.Time) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.lifeline.asked.Equal(asked)
}

// silentAlone reports whether another connection, which is older than the ping, has spoken since. It asks them if need be.
func (l *link) silentAlone(asked time.Time) bool {
	for try := range 2 {
		older := false
		for _, other := range l.pool.allLinks() {
			other.mu.Lock()
			counts := other != l && other.news.connection != nil && other.opened.Before(asked)
			spoke := counts && other.heard.After(asked)
			if counts && !spoke {
				other.ask()
			}
			if other.mu.Unlock(); spoke {
				return true
			}
			older = older || counts
		}
		if older && try == 0 {
			time.Sleep(pongWithin)
		}
	}
	return false
}

// knownToBeOut reports whether an entry that answers has explained this one's silence. A cell's probes would all be waiting when it resumes.
func (l *link) knownToBeOut() bool {
	node := l.node()
	return slices.ContainsFunc(l.pool.allLinks(), func(other *link) bool {
		other.mu.Lock()
		defer other.mu.Unlock()
		n := other.news
		return !n.silent[node].IsZero() && n.silent[n.node].IsZero() && (other.lifeline.asked.IsZero() || !other.pongIsLate())
	})
}

// warnWatchers tells those that have no call to hedge of the entry's silence.
func (l *link) warnWatchers() {
	watchers := map[*Client]bool{}
	l.mu.Lock()
	for _, a := range l.pending {
		if a.watching {
			watchers[a.op.client] = true
		}
	}
	l.mu.Unlock()
	for c := range watchers {
		c.mu.Lock()
		c.suspectIfLast(l)
		c.unlock()
	}
}

// answersAfresh pauses after a failure, so that it is not repeated at once.
func (l *link) answersAfresh() bool {
	ctx, cancel := context.WithTimeout(l.alive, connectWithin)
	defer cancel()
	l.pool.web.http.CloseIdleConnections() // they may be as dead
	if l.checkHealth(ctx, l.pool.web.http) != nil {
		time.Sleep(soundAfter)
		return false
	}
	if !l.pool.plain {
		l.pool.web.http.CloseIdleConnections() // or it would hold one of the entry's places
	}
	return true
}
