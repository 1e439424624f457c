package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"
)

const (
	edgesForOneOut = 25 // so 4% are out, which is twice what a city plans for
	longestOutage  = 30 * time.Second
	// commandWithin lets a command be repeated, since an outage may take most of one group's voters. One that needs every node never passes.
	commandWithin = 90 * time.Second
)

// An operator runs every command on a city of which some edges are out at every moment.
type operator struct {
	*cluster
	name   string
	door   node // the regional that gets the commands
	round  string
	random *rand.Rand
	found  findings

	lock sync.Mutex
	free []node // edges that are neither out nor in the operator's hands
}

func checkFleet(name string, c *cluster) findings {
	o := &operator{cluster: c, name: name, found: findings{}, random: rand.New(rand.NewPCG(*seed, 0))}
	var regionals []node
	for _, n := range c.nodes {
		if n.Kind == "edge" {
			o.free = append(o.free, n)
		} else {
			regionals = append(regionals, n)
		}
	}
	o.door = regionals[0]
	o.runs("status", "--wait", "1m")

	over := make(chan struct{})
	var outages sync.WaitGroup
	for range len(o.free) / edgesForOneOut {
		outages.Go(func() { o.keepOneOut(over) })
	}
	o.playAll("edges", false)
	o.runs("fault", "kill", regionals[1].Name) // one of the first three, so a voter of the root
	o.playAll("regional", true)
	close(over)
	outages.Wait()
	return o.found
}

// keepOneOut pauses one edge after another, each for 1 to 30 s.
func (o *operator) keepOneOut(over <-chan struct{}) {
	for edge, ended := o.takeEdge(), false; !ended; {
		o.signal(edge, syscall.SIGSTOP)
		o.lock.Lock()
		lasts := time.Duration(math.Pow(longestOutage.Seconds(), o.random.Float64()) * float64(time.Second))
		o.lock.Unlock()
		select {
		case <-time.After(lasts):
		case <-over:
			ended = true
		}
		next := o.takeEdge()
		if !ended {
			o.signal(next, syscall.SIGSTOP)
		}
		o.signal(edge, syscall.SIGCONT)
		o.giveBack(edge)
		edge = next
	}
}

func (o *operator) takeEdge() node {
	o.lock.Lock()
	defer o.lock.Unlock()
	i := o.random.IntN(len(o.free))
	edge := o.free[i]
	o.free = slices.Delete(o.free, i, i+1)
	return edge
}

func (o *operator) giveBack(edge node) {
	o.lock.Lock()
	defer o.lock.Unlock()
	o.free = append(o.free, edge)
}

func (o *operator) signal(n node, signal syscall.Signal) {
	if now, err := o.readRoster(); err == nil && now.node(n.Name).PID > 0 {
		_ = syscall.Kill(now.node(n.Name).PID, signal)
	}
}

func (o *operator) expect(met bool, format string, args ...any) {
	o.lock.Lock()
	defer o.lock.Unlock()
	if !met {
		o.found.add(answers, "with %s out: %.900s", o.round, fmt.Sprintf(format, args...))
	}
}

// once sends a command to the door, unless it is about the local cluster's processes or files.
func (o *operator) once(args ...string) (string, error) {
	if args[0] != "fault" && args[0] != "init" {
		args = append(slices.Clip(args), "--url", o.door.URL, "--token="+o.running.Load().Token)
	}
	out, err := o.command(args...)
	if err != nil {
		err = errors.New(strings.ReplaceAll(err.Error(), o.running.Load().Token, "TOKEN"))
	}
	return out, err
}

func (o *operator) runs(args ...string) (out string) {
	var failures []error
	began := time.Now()
	passed := within(commandWithin, func() bool {
		var err error
		if out, err = o.once(args...); err != nil {
			failures = append(failures, fmt.Errorf("%w\n%.300s", err, out))
		}
		return err == nil
	})
	if took := time.Since(began); len(failures) > 0 || took > 10*time.Second {
		log.Printf("%s: %q took %.0f s, and failed %d times: %.300v", o.name, args, took.Seconds(), len(failures), errors.Join(failures...))
	}
	o.expect(passed, "%v", errors.Join(failures[max(len(failures)-1, 0):]...))
	return out
}

func (o *operator) prints(want string, args ...string) {
	var out string
	o.expect(within(commandWithin, func() bool { out = o.runs(args...); return strings.Contains(out, want) }), "%q printed %q, and not %q", args, out, want)
}

// playAll runs each line of work beside the others, as a team would.
func (o *operator) playAll(round string, regionalOut bool) {
	o.round = round
	began := time.Now()
	o.deploys(regionalOut) // no backup may overlap a deploy
	each([]func(){o.looks, o.groups, o.settings, o.failures, o.restarts, o.retires}, func(work func()) { work() })
	o.backsUp()
	log.Printf("%s: every command with %s out took %.0f s", o.name, round, time.Since(began).Seconds())
}

const alarmSource = `package main

import (
	"errors"

	"tagalong/guest"
	"tagalong/guest/typed"
)

var _ = guest.Define("alarm", guest.LEVEL).
	Write("arm", guest.NoPlayers, typed.Handler(func(c *guest.Call, _ typed.None) (typed.None, error) {
		c.After("t", 0, "ring", []byte("{}"))
		return typed.None{}, nil
	})).
	Write("ring", guest.NoPlayers, typed.Handler(func(*guest.Call, typed.None) (typed.None, error) { return typed.None{}, errors.New("no bell") }))

func main() {}
`

// deploys changes a level while names are minted. That needs every regional: see level-change-waits-for-every-first-seat in docs/known-issues.md.
func (o *operator) deploys(regionalOut bool) {
	name := "alarm-" + o.round
	deploy := func(level string) []string {
		err := os.WriteFile(filepath.Join(o.dir, name, "main.go"), []byte(strings.Replace(alarmSource, "LEVEL", level, 1)), 0o600)
		o.expect(err == nil, "%v", err)
		return []string{"deploy", name}
	}
	o.runs("init", name)
	o.runs(deploy("Causal")...)
	if !regionalOut {
		edge := o.takeEdge()
		o.expect(o.send(10*time.Second, edge.Name, "POST", "/v1/names/"+name, "{}").status == 200, "minting at %s", edge.Name)
		o.giveBack(edge)
		o.runs(deploy("Strict")...)
	}
	o.runs("rollback", name, map[bool]string{true: "1", false: "2"}[regionalOut])
}

func (o *operator) looks() {
	o.prints("no answer", "status", "--functions")
	for _, args := range [][]string{{"list"}, {"time"}, {"upgrade"}, {"upgrade", "finish", "--bar-silent"}, {"logs", "kv"}, {"recover", "--all"}} {
		o.runs(args...)
	}
}

func (o *operator) settings() {
	for _, args := range [][]string{
		{"conditions", "--radio", "12ms"}, {"players"}, {"token", "ann"}, {"time", "accept"},
		{"credentials", "add", "server_" + o.round}, {"rotate", "server_" + o.round}, {"credentials", "remove", "server_" + o.round},
		{"endpoints", "set", "bank", o.door.URL}, {"endpoints", "remove", "bank"}, {"rotate", "certificates"},
	} {
		o.runs(args...)
	}
}

func (o *operator) groups() {
	edge := o.takeEdge()
	defer o.giveBack(edge)
	group, minted := "kv/"+o.round, strings.TrimSpace(o.runs("mint", "kv"))
	minted = strings.TrimPrefix(minted, "kv/")
	o.runs("create", group, "causal")
	for _, g := range []string{group, "kv/" + minted} {
		o.runs("call", g, "put", `{"key":"k","value":"kept"}`)
	}
	o.runs("move", group, edge.Name)
	o.runs("inspect", group)
	o.runs("export", group, o.round+".group", "--overwrite")
	o.runs("call", group, "put", `{"key":"k","value":"later"}`)
	o.runs("import", group, o.round+".group")
	o.prints("kept", "dump", group)
	o.prints(minted, "list", "kv")
	o.runs("delete", "kv/"+minted)
}

// failures has the owner of a failed timer go out, with nothing to make another node take its group over.
func (o *operator) failures() {
	edge := o.takeEdge()
	defer o.giveBack(edge)
	group := "alarm-" + o.round + "/a"
	o.runs("call", group, "arm")
	o.runs("move", group, edge.Name)
	o.prints("no bell", "failed")
	o.signal(edge, syscall.SIGSTOP)
	out := o.runs("failed")
	o.expect(strings.Contains(out, "no bell"), "without its owner, `failed` passes for whole, and prints %q", out)
	o.runs("retry")
	o.runs("discard", group, "--all")
	o.signal(edge, syscall.SIGCONT)
}

// restarts takes an edge through a restart and a new disk, and then restarts a regional. The edge's group must answer throughout.
func (o *operator) restarts() {
	edge := o.takeEdge()
	defer o.giveBack(edge)
	group := "kv/restarts-" + o.round
	o.runs("call", group, "put", `{"key":"k","value":"kept"}`)
	o.runs("move", group, edge.Name)
	var l layout
	o.expect(json.Unmarshal([]byte(o.runs("inspect", group, "--json")), &l) == nil, "inspect %s", group)
	_, err := o.once(append([]string{"status", "--can-lose"}, l.Replicas...)...)
	o.expect(err != nil, "the gate lets all of %v go", l.Replicas)

	last := o.names(func(n node) bool { return n.Kind == "regional" })
	for i, name := range []string{edge.Name, edge.Name, last[len(last)-1]} {
		o.runs("status", "--wait", "1m", "--can-lose", name)
		if o.runs("fault", "kill", name); i == 1 {
			o.runs("fault", "wipe", name)
		}
		o.prints("kept", "dump", group)
		o.runs("fault", "start", name)
		o.expect(within(commandWithin, func() bool { return o.ready(name) }), "%s is not ready again", name)
	}
}

func (o *operator) retires() {
	leaving, dead := o.takeEdge(), o.takeEdge()
	group := "kv/retires-" + o.round
	o.runs("call", group, "put", `{"key":"k","value":"kept"}`)
	o.runs("move", group, leaving.Name)
	o.runs("drain", leaving.Name)
	o.runs("drain", "--undo", leaving.Name)
	o.runs("remove", leaving.Name)
	o.runs("move", group, dead.Name)
	o.runs("fault", "kill", dead.Name)
	o.runs("remove", "--dead", dead.Name)
	o.runs("revoke", dead.Name)
	o.prints("kept", "dump", group)
}

func (o *operator) backsUp() {
	group := "kv/restarts-" + o.round
	o.runs("backup", o.round+".backup")
	o.runs("call", group, "put", `{"key":"k","value":"later"}`)
	o.runs("restore", o.round+".backup", "--overwrite")
	o.prints("kept", "dump", group)
}
