package cli

import (
	"bytes"
	"io"
	"log/slog"
	"os"
	"os/signal"
	"sync"
	"syscall"
	"time"

	"github.com/spf13/cobra"
)

const (
	maxQueuedLogBytes = 256 << 10
	logFlushWithin    = time.Second
)

// detachStderr is for a command that serves. Whatever reads its log may stall or go away, and only lines are lost.
func detachStderr(cmd *cobra.Command) {
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE) // unlike Ignore, this isn't inherited
	cmd.Root().SetErr(&logQueue{out: cmd.ErrOrStderr()})
}

// flushStderr comes before the process's end.
func flushStderr(cmd *cobra.Command) {
	if log, detached := cmd.ErrOrStderr().(*logQueue); detached {
		log.flush(logFlushWithin)
	}
}

// logQueue passes lines on without ever waiting. It drops those that find no room, and says so in their place.
type logQueue struct {
	out io.Writer

	mu      sync.Mutex
	lines   []queuedLine
	bytes   int
	drained chan struct{} // closed by the goroutine that writes, as it ends; nil if there is none
}

type queuedLine struct {
	text      []byte
	lostAfter int
}

func (q *logQueue) Write(line []byte) (int, error) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.bytes >= maxQueuedLogBytes {
		q.lines[len(q.lines)-1].lostAfter++
		return len(line), nil
	}
	q.lines, q.bytes = append(q.lines, queuedLine{text: bytes.Clone(line)}), q.bytes+len(line)
	if q.drained == nil {
		q.drained = make(chan struct{})
		go q.drain()
	}
	return len(line), nil
}

func (q *logQueue) drain() {
	for line, ok := q.next(); ok; line, ok = q.next() {
		_, _ = q.out.Write(line.text) // there is nowhere to report that it can't
		if line.lostAfter > 0 {
			slog.New(slog.NewJSONHandler(q.out, nil)).Warn("lines of this log were dropped, since it was read too slowly", "lines", line.lostAfter)
		}
	}
}

func (q *logQueue) next() (line queuedLine, ok bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.lines) == 0 {
		close(q.drained)
		q.lines, q.drained = nil, nil
		return line, false
	}
	line, q.lines = q.lines[0], q.lines[1:]
	q.bytes -= len(line.text)
	return line, true
}

// flush gives the reader some time to take what is left.
func (q *logQueue) flush(within time.Duration) {
	q.mu.Lock()
	drained := q.drained
	q.mu.Unlock()
	if drained != nil {
		select {
		case <-drained:
		case <-time.After(within):
		}
	}
}
