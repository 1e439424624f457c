package conformance

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"tagalong/internal/tools/localtest"
)

// A phone is one running adapter, and so one client.
type phone struct {
	t         testing.TB
	process   *os.Process
	tokenFile string
	ended     chan struct{}

	writing sync.Mutex
	input   io.Writer

	mu       sync.Mutex
	commands []*command // a command's tag is its index
}

// A command is one line to an adapter, and what has come of it.
type command struct {
	phone     *phone
	tag, text string
	began     time.Time
	done      chan struct{}
	outcome   outcome
	results   []result // under the phone's lock
}

type outcome struct {
	fields                    []string // of a success
	code, applied, id, detail string   // of an error
	at                        time.Time
}

// A result is one state of a watch.
type result struct {
	text, entry string
	sessionLost bool
}

// A reply is what a call that has succeeded gives.
type reply struct{ text, entry, saved, id string }

// A group is a function's name and a group's.
type group [2]string

func (a adapter) start(t testing.TB, token string) *phone {
	cmd := exec.Command("sh", "-c", "exec "+a.command)
	var stderr bytes.Buffer
	cmd.Dir, cmd.Stderr, cmd.SysProcAttr = localtest.Root(), &stderr, &syscall.SysProcAttr{Setpgid: true}
	input, _ := cmd.StdinPipe() // these fail only with Start
	output, _ := cmd.StdoutPipe()
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	p := &phone{t: t, process: cmd.Process, tokenFile: filepath.Join(t.TempDir(), "token"), ended: make(chan struct{}), input: input}
	go p.read(output)
	t.Cleanup(func() {
		p.signal(syscall.SIGKILL)
		<-p.ended
		if _ = cmd.Wait(); t.Failed() && stderr.Len() > 0 {
			t.Logf("the adapter printed:\n%s", &stderr)
		}
	})
	p.setToken(token)
	return p
}

func (p *phone) signal(s syscall.Signal) { _ = syscall.Kill(-p.process.Pid, s) } // it may have ended

// setToken changes what the client's token source gives.
func (p *phone) setToken(token string) {
	draft := p.tokenFile + ".new"
	if os.WriteFile(draft, []byte(token), 0o600) != nil || os.Rename(draft, p.tokenFile) != nil {
		p.t.Error("can't write the token's file")
	}
}

func (p *phone) read(output io.Reader) {
	defer close(p.ended)
	lines := bufio.NewReader(output)
	for {
		line, err := lines.ReadString('\n')
		if err != nil { // an adapter that is killed may leave half a line
			return
		}
		if !p.hear(strings.Split(strings.TrimRight(line, "\r\n"), "\t")) {
			p.t.Errorf("the adapter printed %.200q, which answers no command", line)
		}
	}
}

func (p *phone) hear(fields []string) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	tag, err := strconv.Atoi(fields[0])
	if err != nil || len(fields) < 2 || tag < 0 || tag >= len(p.commands) || p.commands[tag].ended() {
		return false
	}
	c, f := p.commands[tag], fields[2:]
	switch {
	case fields[1] == "result" && len(f) == 3:
		c.results = append(c.results, result{f[0], f[1], f[2] == "true"})
		return true
	case fields[1] == "error" && len(f) >= 4:
		c.outcome = outcome{code: f[0], applied: f[1], id: f[2], detail: f[3]}
	case fields[1] == "ok":
		c.outcome.fields = f
	default:
		return false
	}
	c.outcome.at = time.Now()
	close(c.done)
	return true
}

// send starts a command, and doesn't wait.
func (p *phone) send(fields ...string) *command {
	p.writing.Lock()
	defer p.writing.Unlock()
	p.mu.Lock()
	c := &command{phone: p, tag: strconv.Itoa(len(p.commands)), text: strings.Join(fields, "\t"), began: time.Now(), done: make(chan struct{})}
	p.commands = append(p.commands, c)
	p.mu.Unlock()
	_, _ = fmt.Fprintf(p.input, "%s\t%s\n", c.tag, c.text) // wait reports an adapter that has ended
	return c
}

// do runs a command that must succeed, and gives its fields joined by spaces.
func (p *phone) do(fields ...string) string {
	p.t.Helper()
	return strings.Join(p.send(fields...).must(), " ")
}

func (p *phone) connect(urls ...string) *command {
	return p.send(append([]string{"connect", p.tokenFile}, urls...)...)
}

func (p *phone) awaitEntry(name string) {
	p.t.Helper()
	await(p.t, "the entry is "+name, func() bool { return p.do("entry") == name })
}

// startWith starts a call with its own time limit and, unless that is empty, request ID.
func (p *phone) startWith(g group, method, argument string, timeout time.Duration, id string) *command {
	return p.send("call", g[0], g[1], method, argument, strconv.FormatInt(timeout.Milliseconds(), 10), id)
}

func (p *phone) start(g group, method, argument string) *command {
	return p.startWith(g, method, argument, timeout, "")
}

func (p *phone) call(g group, method, argument string) reply {
	p.t.Helper()
	return p.start(g, method, argument).reply()
}

func (p *phone) watch(g group, method, argument string) *command {
	return p.send("watch", g[0], g[1], method, argument)
}

func (p *phone) session(g group) string { return p.do("session", g[0], g[1]) }

func (p *phone) addSession(g group, session string) { p.do("add-session", g[0], g[1], session) }

func (c *command) ended() bool {
	select {
	case <-c.done:
		return true
	default:
		return false
	}
}

func (c *command) wait() outcome {
	c.phone.t.Helper()
	select {
	case <-c.done:
	case <-c.phone.ended:
	case <-time.After(2 * timeout):
	}
	if !c.ended() {
		c.phone.t.Fatalf("%.200q got no answer", c.text)
	}
	return c.outcome
}

func (c *command) must() []string {
	c.phone.t.Helper()
	if o := c.wait(); o.code != "" {
		c.phone.t.Fatalf("%.200q failed: %s: %s", c.text, o.code, o.detail)
	}
	return c.outcome.fields
}

func (c *command) reply() reply {
	c.phone.t.Helper()
	f := c.must()
	equal(c.phone.t, "fields of a reply", len(f), 4)
	return reply{f[0], f[1], f[2], f[3]}
}

// fails requires one of some error codes.
func (c *command) fails(codes ...string) outcome {
	c.phone.t.Helper()
	if o := c.wait(); !slices.Contains(codes, o.code) {
		c.phone.t.Fatalf("%.200q gave %.200q %s %s, want %v", c.text, o.fields, o.code, o.detail, codes)
	}
	return c.outcome
}

// shown gives a watch's results so far.
func (c *command) shown() []result {
	c.phone.mu.Lock()
	defer c.phone.mu.Unlock()
	return slices.Clone(c.results)
}

// shows waits until a watch's newest result has a text.
func (c *command) shows(text string) (last result) {
	c.phone.t.Helper()
	await(c.phone.t, fmt.Sprintf("%q shows %.200s", c.text, text), func() bool {
		if c.ended() {
			c.phone.t.Fatalf("%q has ended: %s %s", c.text, c.outcome.code, c.outcome.detail)
		}
		if all := c.shown(); len(all) > 0 {
			last = all[len(all)-1]
		}
		return last.text == text
	})
	return last
}
