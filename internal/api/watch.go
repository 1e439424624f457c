package api

import (
	"cmp"
	"sync/atomic"
	"time"

	"tagalong/internal/api/record"
	"tagalong/internal/call"
	"tagalong/internal/service"
)

const (
	watchTimeout = call.WatchWindow + call.DefaultTimeout
	// watchRest gives an answer time to be written. The group's owner sets the pace of runs.
	watchRest = 10 * time.Millisecond
	// starvedRest is how long a watch waits for room before it reads again all the same, since its result may have shrunk.
	starvedRest = time.Second
	// watchesPerTurn keeps a crowd's reads from making a queue in the node, which other calls would join at the back.
	watchesPerTurn = 64
)

// A watch turns a chain of held-back reads into pushed results. One read, or one rest, is under way at a time.
type watch struct {
	ticket
	socket *socket
	tag    uint64
	share  atomic.Int64
	ended  atomic.Bool
	onRoll bool // of its group. The rolls' lock guards this

	base       base
	needs      int // the bytes of a result that found no room
	starvedAt  time.Time
	crowdedOut bool // the node had no room to hold its last read
}

func (k *socket) watch(who identity, tag uint64, req call.Request) func(service.Node) {
	req.ID, req.Watch, req.ReadOnly, req.Timed = "", true, true, false
	w := &watch{ticket: ticket{Request: req, arrived: time.Now()}, socket: k, tag: tag}
	k.server.watchCount.Add(1)
	if err := cmp.Or(k.server.admit(&w.ticket, &who, socketOverhead(&w.Request)), w.takeShare()); err != nil {
		w.release(&call.Reply{})
		k.refuse(tag, err)
		return nil
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	if !k.closed {
		if k.watches == nil {
			k.watches = map[uint64]*watch{}
		}
		k.dropWatch(tag)
		k.watches[tag] = w
	}
	return w.read
}

func (w *watch) takeShare() *call.Error {
	err := w.account.takeShare(playerWatchBytes)
	if err == nil {
		w.share.Store(playerWatchBytes)
	}
	return err
}

// giveShare needn't wait for the watch's last read, which may be held for seconds. Its ticket pays for that.
func (w *watch) giveShare() {
	w.ended.Store(true)
	w.account.giveShare(int(w.share.Swap(0)))
}

func (w *watch) release(reply *call.Reply) {
	w.socket.server.watchCount.Add(-1)
	w.giveShare()
	w.rebase(base{})
	w.socket.server.finish(&w.ticket, reply)
}

func (k *socket) cancelWatch(tag uint64) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.dropWatch(tag)
}

// dropWatch needs the socket's lock.
func (k *socket) dropWatch(tag uint64) {
	if w := k.watches[tag]; w != nil {
		w.giveShare()
		delete(k.watches, tag)
	}
}

func (w *watch) read(n service.Node) {
	req := w.Request
	w.needs = 0
	if req.Watch, req.Timeout = w.Shown != "" && !w.crowdedOut, call.DefaultTimeout; req.Watch {
		req.Timeout = watchTimeout
	}
	n.Call(req, func(reply call.Reply) {
		if w.allowance != nil { // only the first read can create the group
			w.allowance.End(&w.Request, &reply, time.Now())
			w.allowance = nil
		}
		if err := w.socket.server.lockout(w.Caller); err != nil {
			reply = call.Reply{Err: err}
		}
		switch w.crowdedOut = req.Watch && reply.Err != nil && reply.Err.Code == call.Overloaded; {
		case w.crowdedOut: // a plain read needs no such room, and its refusal ends the watch
			w.starvedAt = time.Now()
			w.rest(true)
		case reply.Err != nil:
			w.end(reply)
		default:
			w.attend()
			w.rest(w.push(reply))
		}
	})
}

// push sends a result on, unless it is the one that the client has, or a lagging copy's.
// If the result finds no room the watch is starved, and stays where it was.
func (w *watch) push(reply call.Reply) (starved bool) {
	if w.Shown != "" && reply.Level == call.Bounded && reply.Version < w.After {
		return false
	}
	if digest := w.socket.server.watches.digestOf(reply.Result); digest != w.Shown {
		if w.offer(reply) != nil {
			w.needs, w.starvedAt = len(reply.Result), time.Now()
			return true
		}
		w.Shown = digest
	}
	w.After, w.Resumed = reply.Version, false
	if reply.Session != "" {
		w.Session = reply.Session
	}
	return false
}

// offer drops the result of a watch that has been cancelled, since its tag may mean another by now.
func (w *watch) offer(reply call.Reply) (noRoom *call.Error) {
	k := w.socket
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.watches[w.tag] != w {
		return nil
	}
	reply.Sole = true // a refusal may take its place
	r, next := record.Answer(w.tag, reply), base{}
	if k.inDeltas {
		next = k.server.watches.baseOf(&reply)
	}
	if next.result != nil && w.base.result != nil {
		k.server.watches.shorten(&r, w.base)
	}
	if noRoom = k.offer(&r, 0); noRoom == nil && k.inDeltas { // it can wait, however small
		w.rebase(next)
	}
	return noRoom
}

// restingWatches are those between two reads. They all read again together, so that the node can share their reads. Turns own it.
type restingWatches struct {
	starved, fed []*watch // the starved go first, or the same watchers would take the room each time
	differ
	digested []byte // the last to be digested, which watchers that shared a read all have
	digest   call.Digest
}

func (r *restingWatches) digestOf(result []byte) call.Digest {
	if !sameSlice(result, r.digested) {
		r.digested, r.digest = result, call.DigestOf(result)
	}
	return r.digest
}

func (w *watch) rest(starved bool) {
	s := w.socket.server
	if starved {
		s.watches.starved = append(s.watches.starved, w)
	} else {
		s.watches.fed = append(s.watches.fed, w)
	}
	if len(s.watches.starved)+len(s.watches.fed) == 1 {
		time.AfterFunc(watchRest, func() { s.postNow(s.wakeWatches) })
	}
}

func (s *Server) wakeWatches(n service.Node) {
	rested := append(s.watches.starved, s.watches.fed...)
	s.watches = restingWatches{}
	s.readAgain(n, rested)
}

func (s *Server) readAgain(n service.Node, rested []*watch) {
	some, busy := min(len(rested), watchesPerTurn), s.cfg.Host.Backlog() > maxBacklog
	for _, w := range rested[:some] {
		w.again(n, busy)
	}
	if some < len(rested) {
		s.post(func(n service.Node) { s.readAgain(n, rested[some:]) })
		s.cfg.Host.Wake()
	}
}

func (w *watch) again(n service.Node, busy bool) {
	k := w.socket
	k.mu.Lock()
	wanted, behind, lapse := k.watches[w.tag] == w, k.tcp.Waiting() > 0, cmp.Or(k.server.lapsed(&k.grant), k.server.lockout(w.Caller))
	starved := time.Since(w.starvedAt) < starvedRest && (w.crowdedOut || w.needs > 0 && !k.outgoing.hasRoom(k.payer(&k.server.answers), w.needs))
	k.mu.Unlock()
	switch {
	case !wanted:
		w.release(&call.Reply{})
	case lapse != nil:
		w.end(call.Reply{Err: lapse})
	case w.account.node.collect(w.account.stakeholder, w.bytes):
		w.end(call.Reply{Err: w.account.node.errFull()})
	case behind || busy || starved: // a slow client or a busy node skips versions
		w.rest(starved)
	default:
		w.read(n)
	}
}

func (w *watch) end(reply call.Reply) {
	k := w.socket
	w.release(&reply)
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.watches[w.tag] == w {
		delete(k.watches, w.tag)
		k.sendLocked(new(record.Answer(w.tag, reply)))
	}
}
