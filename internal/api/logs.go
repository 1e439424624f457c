package api

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"tagalong/internal/api/calllog"
	"tagalong/internal/api/schema"
	"tagalong/internal/call"
)

const (
	logLinesKept    = 500 // for each function, at each node
	maxLogLineBytes = 4 << 10
	minLogPoll      = 250 * time.Millisecond
	// One node's page of lines, and all the pages that are asked for at once, are about so large at most.
	logPageBytes, logPagesBytes = 32 << 10, 1 << 20
	logLineOverhead             = 160 // beside its text and its group's name
	// A follower names a node that has missed so many rounds in a row, and then asks it only in one round of some.
	logPatience, silentLogRounds = 3, 8
)

// A logBook keeps each function's last lines in memory, for whoever asks.
type logBook struct {
	mu    sync.Mutex
	rings map[string]*logRing
}

type logRing struct {
	run   int64 // tells this ring's positions from those of an earlier process
	next  uint64
	lines []schema.LogLine
}

// A logCursor is a place in one node's ring.
type logCursor struct {
	Run  int64  `json:"run"`
	Next uint64 `json:"next"`
}

type logQuestion struct {
	call.Group           // with no Name for all of the function's groups
	From       logCursor `json:"from"`
	Bytes      int       `json:"bytes"` // after which the page ends, unless zero
}

type logPage struct {
	Lines  []schema.LogLine `json:"lines"`
	Missed uint64           `json:"missed"`
	Cursor logCursor        `json:"cursor"`
	More   bool             `json:"more"`
}

// LogLine is what Log takes.
type LogLine = schema.LogLine

// FunctionLog adds a line of the platform's to a function's log.
func (s *Server) FunctionLog(group call.Group, method, text string) {
	s.Log(schema.LogLine{Group: group, Method: method, Text: text})
}

// Log records a line of a function's, with this node and its time. It may be called from any goroutine.
func (s *Server) Log(line schema.LogLine) {
	line.Time, line.Node, line.Text = s.now().UTC(), s.cfg.Self.Name, calllog.Clip(line.Text, maxLogLineBytes)
	s.logs.add(line)
}

func (b *logBook) add(line schema.LogLine) {
	b.mu.Lock()
	defer b.mu.Unlock()
	ring := b.rings[line.Function]
	if ring == nil {
		if b.rings == nil {
			b.rings = map[string]*logRing{}
		}
		ring = &logRing{run: line.Time.UnixNano()}
		b.rings[line.Function] = ring
	}
	if len(ring.lines) < logLinesKept {
		ring.lines = append(ring.lines, line)
	} else {
		ring.lines[ring.next%logLinesKept] = line
	}
	ring.next++
}

func (b *logBook) read(q logQuestion, now time.Time) (page logPage) {
	b.mu.Lock()
	defer b.mu.Unlock()
	ring := b.rings[q.Function]
	if ring == nil {
		return page
	}
	from := ring.next - uint64(len(ring.lines))
	if q.From.Run == ring.run {
		page.Missed = from - min(from, q.From.Next)
		from = max(from, q.From.Next)
	}
	for bytes := 0; from < ring.next && (bytes < q.Bytes || q.Bytes == 0); from++ {
		if line := ring.lines[from%logLinesKept]; now.Sub(line.Time) < calllog.ShownFor && (q.Name == "" || q.Name == line.Name) {
			page.Lines, bytes = append(page.Lines, line), bytes+logLineOverhead+len(line.Name)+len(line.Text)
		}
	}
	page.Cursor, page.More = logCursor{ring.run, from}, from < ring.next
	return page
}

// A logReader follows one function's lines at every node.
type logReader struct {
	x       *exchange
	group   call.Group
	cursors map[string]logCursor
	lines   []schema.LogLine // heard, not yet written
	missed  map[string]int   // rounds in a row, by node
}

func (s *Server) streamLogs(x *exchange) *call.Error {
	var follow bool
	if err := x.query("follow", &follow); err != nil {
		return err
	}
	r := &logReader{x: x, group: call.Group{Function: x.names[0], Name: x.URL.Query().Get("group")}, cursors: map[string]logCursor{}, missed: map[string]int{}}
	err := s.unlessNews(x.Context(), func() *call.Error {
		c, err := s.catalog(0)
		if err != nil {
			return err
		}
		if _, ok := c.manifests[r.group.Function]; !ok {
			return errNoFunction(r.group.Function)
		}
		return nil
	})
	if err != nil {
		return err
	}
	x.w.Header().Set("Content-Type", "application/jsonl")
	for s.alive.Err() == nil && s.lapsed(&x.who.grant) == nil {
		nodes := present(s.known.Load().members)
		// A round of a large cluster is spread out, to about a thousand questions a second.
		round := max(minLogPoll, time.Duration(len(nodes))*time.Millisecond)
		next := time.After(round)
		wait, patience := statusWait, 1
		if follow {
			wait, patience = max(round, glanceWait), logPatience // a node that misses one round is asked for the same lines in the next
		}
		s.readLogs(r, r.worthAsking(nodes), wait)
		r.noteSilent(nodes, patience, s.now())
		if !r.write() || !follow {
			break
		}
		select {
		case <-next:
		case <-x.Context().Done():
			return nil
		}
	}
	return nil
}

// worthAsking counts a round as missed for the others.
func (r *logReader) worthAsking(nodes []string) []string {
	return slices.DeleteFunc(slices.Clone(nodes), func(node string) bool {
		spared := r.missed[node] >= logPatience && r.missed[node]%silentLogRounds != 0
		if spared {
			r.missed[node]++
		}
		return spared
	})
}

// readLogs asks each node for one page after another, until it has no more or has given as many lines as it keeps.
func (s *Server) readLogs(r *logReader, nodes []string, wait time.Duration) {
	for heard := map[string]int{}; len(nodes) > 0; {
		bytes := min(logPageBytes, 1+logPagesBytes/len(nodes))
		answers := s.gather(r.x.Context(), nodes, func(node string) question { return question{Logs: &logQuestion{r.group, r.cursors[node], bytes}} }, wait)
		nodes = slices.DeleteFunc(nodes, func(node string) bool {
			page := r.hear(answers[node], s.now())
			heard[node] += max(len(page.Lines), 1)
			return !page.More || heard[node] >= logLinesKept
		})
	}
}

func (r *logReader) hear(a answer, now time.Time) (page logPage) {
	if a.decode(&page) != nil {
		r.missed[a.node]++
		return logPage{}
	}
	delete(r.missed, a.node)
	if page.Missed > 0 {
		if len(page.Lines) > 0 {
			now = page.Lines[0].Time
		}
		r.lines = append(r.lines, schema.LogLine{Time: now, Node: a.node, Group: r.group, Text: fmt.Sprintf("(%d lines came too fast to keep)", page.Missed)})
	}
	r.lines, r.cursors[a.node] = append(r.lines, page.Lines...), page.Cursor
	return page
}

// noteSilent names a node once in each silence, when that has lasted for some rounds.
func (r *logReader) noteSilent(nodes []string, rounds int, now time.Time) {
	silent := slices.DeleteFunc(slices.Clone(nodes), func(node string) bool { return r.missed[node] != rounds })
	if len(silent) > 0 {
		text := fmt.Sprintf("(no answer from %s: any lines that were logged there are missing)", strings.Join(silent, ", "))
		r.lines = append(r.lines, schema.LogLine{Time: now, Group: r.group, Text: text, Silent: silent})
	}
}

// write sends the lines heard, in order of time, and reports whether the client is still there.
func (r *logReader) write() bool {
	slices.SortStableFunc(r.lines, func(a, b schema.LogLine) int { return a.Time.Compare(b.Time) })
	control, encoder := http.NewResponseController(r.x.w), json.NewEncoder(&stream{r.x.w, r.x})
	_ = control.SetWriteDeadline(transferDeadline(0))
	for _, line := range r.lines {
		if encoder.Encode(line) != nil {
			return false
		}
	}
	r.lines = nil
	return control.Flush() == nil
}
