package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

type node struct {
	Name, Kind, Metro, Domain, URL, State string
	PID                                   int
	DataDir                               string `json:"data_dir"`
}

// A roster is what cluster.json says.
type roster struct {
	Token string
	Nodes []node
}

// A cluster is one folder, and the `tagalong up` that runs on it.
type cluster struct {
	dir     string
	flags   []string
	oneCore bool
	nodes   []node                 // as first started; a later `up` may change their URLs and pids
	running atomic.Pointer[roster] // nil between two `up`s, when the ports aren't ours
	process *os.Process
	ended   chan error
	web     http.Client
	sockets sync.Map // by entry
}

func newCluster(name, dir string) (*cluster, error) {
	c := &cluster{dir: dir, web: http.Client{
		Transport:     &http.Transport{MaxIdleConnsPerHost: 64},
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}}
	if err := os.MkdirAll(dir, 0o700); err != nil || name == "default" || name == "interface" {
		return c, err
	}
	city, ok := cities[name]
	if !ok {
		return nil, errors.New("no such part")
	}
	c.flags, c.oneCore = []string{"--city", "city.toml"}, city.oneCore
	return c, os.WriteFile(filepath.Join(dir, "city.toml"), []byte(city.toml()), 0o600)
}

func (c *cluster) rosterPath() string { return filepath.Join(c.dir, ".tagalong", "cluster.json") }

func (c *cluster) readRoster() (*roster, error) {
	text, err := os.ReadFile(c.rosterPath())
	if err != nil {
		return nil, err
	}
	var r roster
	return &r, json.Unmarshal(text, &r)
}

// up returns once cluster.json has appeared.
func (c *cluster) up() error {
	_ = os.Remove(c.rosterPath())
	output, err := os.OpenFile(filepath.Join(c.dir, "up.log"), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	if err != nil {
		return err
	}
	defer func() { _ = output.Close() }()
	cmd := exec.Command(*program, append([]string{"up"}, c.flags...)...)
	if core := lastCore(); c.oneCore && core != "" {
		cmd = exec.Command("taskset", append([]string{"-c", core}, cmd.Args...)...)
	}
	cmd.Dir, cmd.Stdout, cmd.Stderr = c.dir, output, output
	cmd.Env = []string{"PATH=/nonexistent"} // it must need no toolchain
	if err := cmd.Start(); err != nil {
		return err
	}
	ended := make(chan error, 1)
	c.process, c.ended = cmd.Process, ended
	go func() { ended <- cmd.Wait() }()
	within(time.Minute, func() bool {
		r, err := c.readRoster()
		if err == nil {
			if c.nodes == nil {
				c.nodes = r.Nodes
			}
			c.running.Store(r)
		}
		return err == nil || len(ended) > 0
	})
	if c.running.Load() == nil {
		return errors.New("`up` wrote no cluster.json; see up.log")
	}
	return nil
}

// stop signals `up` and reports whether it exited with 0.
func (c *cluster) stop(signal os.Signal) bool {
	if c.process == nil {
		return true
	}
	_ = c.process.Signal(signal)
	c.running.Store(nil)
	c.process = nil
	return <-c.ended == nil
}

// command runs the binary in the cluster's folder, and returns its standard output.
func (c *cluster) command(args ...string) (string, error) {
	cmd := exec.Command(*program, args...)
	var complaint bytes.Buffer
	cmd.Dir, cmd.Stderr = c.dir, &complaint
	out, err := cmd.Output()
	if err != nil {
		err = fmt.Errorf("tagalong %s: %w: %s", strings.Join(args, " "), err, bytes.TrimSpace(complaint.Bytes()))
	}
	return string(out), err
}

func (c *cluster) names(keep func(node) bool) (names []string) {
	for _, n := range c.nodes {
		if keep(n) {
			names = append(names, n.Name)
		}
	}
	return names
}

func anyNode(node) bool { return true }

func (r *roster) node(name string) node {
	for _, n := range r.Nodes {
		if n.Name == name {
			return n
		}
	}
	panic("cluster.json lacks " + name)
}

// A reply has status 0 if nothing came back, and then its body says why.
type reply struct {
	status int
	header http.Header
	body   string
	hung   bool
}

// send makes one HTTP request as the admin. The headers are names and values in turn; an empty value removes one.
func (c *cluster) send(timeout time.Duration, entry, method, path, body string, headers ...string) reply {
	r := c.running.Load()
	if r == nil {
		return reply{body: "the cluster is stopped"}
	}
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, method, r.node(entry).URL+path, strings.NewReader(body))
	if err != nil {
		return reply{body: err.Error()}
	}
	request.GetBody = nil // or net/http would resend by itself, and `applied` would describe only the second request
	request.Header.Set("Authorization", "Bearer "+r.Token)
	for i := 0; i < len(headers); i += 2 {
		if request.Header.Set(headers[i], headers[i+1]); headers[i+1] == "" {
			request.Header.Del(headers[i])
		}
	}
	response, err := c.web.Do(request)
	if err != nil {
		return reply{body: err.Error(), hung: ctx.Err() != nil}
	}
	defer func() { _ = response.Body.Close() }()
	text, err := io.ReadAll(response.Body)
	if err != nil {
		return reply{body: err.Error(), hung: ctx.Err() != nil}
	}
	return reply{status: response.StatusCode, header: response.Header, body: string(text)}
}

func (c *cluster) ready(name string) bool {
	return c.send(time.Second, name, "GET", "/healthz", "", "Authorization", "").status == 200
}

// A layout is what a GET of a group says.
type layout struct {
	Consistency, Owner string
	Replicas, Copies   []string
	Moves, Bytes       int
}

func (c *cluster) inspect(entry, group string) (l layout, ok bool) {
	r := c.send(10*time.Second, entry, "GET", "/v1/groups/"+group, "")
	ok = r.status == 200 && json.Unmarshal([]byte(r.body), &l) == nil
	return l, ok
}

// within polls until done, and reports whether a poll that began within the limit said so.
func within(limit time.Duration, done func() bool) bool {
	for began := time.Now(); time.Since(began) < limit; time.Sleep(50 * time.Millisecond) {
		if done() {
			return true
		}
	}
	return false
}
