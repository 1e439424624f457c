package main

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"time"
)

func (e *examiner) runs(args ...string) string {
	out, err := e.command(args...)
	e.expect(err == nil, "%v\n%s", err, out)
	return out
}

// fails expects exit code 1, and a complaint that names the cause.
func (e *examiner) fails(cause string, args ...string) {
	_, err := e.command(args...)
	_, complaint, exited := strings.Cut(fmt.Sprint(err), "exit status 1: ")
	e.expect(exited && complaint != "" && strings.Contains(complaint, cause), "%v should fail over %q: %v", args, cause, err)
}

func (e *examiner) reports(args ...string) string {
	out := e.runs(append(args, "--json")...)
	e.expect(json.Valid([]byte(out)), "%v --json printed %s", args, out)
	return out
}

func (e *examiner) file(name, text string) string {
	err := os.WriteFile(filepath.Join(e.dir, name), []byte(text), 0o600)
	e.expect(err == nil, "%v", err)
	return name
}

func (e *examiner) help() {
	for _, command := range []string{
		"", "demo", "up", "node", "init", "deploy", "call", "status", "inspect", "move", "replay", "check", "fault",
		"fault kill", "fault start", "fault pause", "fault resume", "fault wipe", "fault partition", "fault heal",
	} {
		e.expect(strings.Contains(e.runs(append(strings.Fields(command), "--help")...), "Usage"), "%s --help", command)
	}
	e.fails("nonsense", "nonsense")
	e.fails("nonsense", "fault", "nonsense")
	e.fails("nonsense", "status", "--nonsense")
	e.fails("nowhere", "status", "--dir", "nowhere")
	e.fails("nonsense", "up", "--dir", "unused", "--placement", "nonsense")
	e.fails("", "up") // the folder is in use
	e.succeeds(e.call("kv/a/dump", `{}`))
}

func (e *examiner) rosterFile() {
	info, err := os.Stat(e.rosterPath())
	e.expect(err == nil && info.Mode().Perm() == 0o600, "cluster.json: %v %v", info, err)
	pids := map[int]bool{}
	for _, n := range e.nodes {
		folder, err := os.Stat(n.DataDir)
		e.expect(err == nil && folder.IsDir() && !pids[n.PID] && syscall.Kill(n.PID, 0) == nil && n.Metro != "" && n.Domain != "" &&
			(n.Kind == "edge" || n.Kind == "regional") && strings.HasPrefix(n.URL, "http://127.0.0.1:"), "%+v", n)
		pids[n.PID] = true
	}
}

func (e *examiner) groupCommands() {
	r := e.running.Load()
	for i, target := range [][]string{{"--dir", ".tagalong"}, {"--url", r.Nodes[4].URL, "--token", r.Token}, {"--url=" + r.Nodes[0].URL + "/", "--token=" + r.Token}} {
		group := fmt.Sprint("kv/by hand/é%", i)
		e.expect(strings.Contains(e.runs(slices.Concat([]string{"call"}, target, []string{group, "add", `{"key":"k","n":7}`})...), "7"), "call")
		e.reports(slices.Concat([]string{"call", group, "dump"}, target)...)
		e.runs(slices.Concat([]string{"move", group}, target, []string{"n-e07"})...)
		var l layout
		err := json.Unmarshal([]byte(e.reports(slices.Concat([]string{"inspect", group}, target)...)), &l)
		e.expect(err == nil && l.Owner == "n-e07", "inspect: %+v", l)
		e.reports(slices.Concat([]string{"move", group, "n-r1"}, target)...)
		e.reports(slices.Concat([]string{"status"}, target)...)
	}
	e.runs("--dir", ".tagalong", "status")
	e.fails("absent", "inspect", "kv/absent")
	e.fails("", "inspect", "kv")
	e.fails("nobody", "move", "kv/a", "nobody")
	e.fails("nothing", "call", "kv/a", "nothing")
	e.fails("gem", "call", "inventory/poor", "spend", `{"item":"gem","n":1}`)
	e.fails("token", "status", "--url", r.Nodes[0].URL, "--token", "wrong")
}

func (e *examiner) faultCommands() {
	first := e.nodes[0]
	current := func() node {
		r, err := e.readRoster()
		if err != nil {
			return node{}
		}
		return r.node(first.Name)
	}
	e.fails("nobody", "fault", "kill", first.Name, "nobody")
	e.fails("nobody", "fault", "partition", first.Name+",nobody")
	e.fails(first.Name, "fault", "wipe", first.Name)
	e.fails("", "fault", "kill")
	e.runs("fault", "heal")
	e.expect(e.ready(first.Name), "a refused fault had an effect")

	e.runs("fault", "pause", first.Name, "--dir", ".tagalong")
	e.expect(!e.ready(first.Name), "a paused node answers")
	e.runs("call", "kv/a", "dump")
	e.runs("fault", "resume", first.Name)
	e.expect(within(10*time.Second, func() bool { return e.ready(first.Name) }), "a resumed node is not ready")

	e.runs("fault", "--dir", ".tagalong", "pause", first.Name)
	e.runs("fault", "kill", first.Name)
	e.expect(syscall.Kill(first.PID, 0) != nil, "a killed node lives")
	e.reports("status")
	e.fails(first.Name, "move", "kv/a", first.Name)
	e.expect(!within(2*time.Second, func() bool { return current().PID != first.PID && current().PID != 0 }), "`up` restarted a killed node")
	e.runs("fault", "wipe", first.Name)
	left, _ := os.ReadDir(first.DataDir)
	e.expect(len(left) == 0, "a wipe left %v", left)
	e.runs("fault", "start", first.Name)
	e.expect(current().PID != first.PID && current().URL == first.URL, "%+v, then %+v", first, current())
	e.expect(within(30*time.Second, func() bool { return e.ready(first.Name) }), "a wiped node is not ready")
	e.gives(e.send(15*time.Second, first.Name, "POST", "/v1/call/inventory/alice/list", `{}`), `{"items":{"gem":3}}`)
	e.runs("status", "--wait", "40s")

	e.expect(syscall.Kill(current().PID, syscall.SIGKILL) == nil, "a kill by pid")
	e.runs("fault", "start", first.Name)
	e.expect(within(30*time.Second, func() bool { return e.ready(first.Name) }), "a node that was killed by its pid is not ready")
}

func (e *examiner) deploy() {
	e.runs("init", "deep/my-lanterns")
	e.fails("my-lanterns", "init", "deep/my-lanterns")
	e.runs("deploy", "deep/my-lanterns/")
	for i := range e.nodes {
		e.gives(e.call("my-lanterns/alice/add", `{"n":1}`), fmt.Sprintf(`{"count":%d}`, i+1))
	}
	e.fails("nowhere", "deploy", "nowhere")
	e.fails("", "deploy", e.file("junk.wasm", "junk"))
}

func (e *examiner) replay() {
	trace := e.file("walk.csv", "\ufefflon,player,lat,time\r\n13.40,ann,52.52,2026-01-01T08:00:00Z\r\n13.41,ann,52.53,2026-01-01T09:00:05+01:00\r\n")
	e.runs("replay", "commute", "--trace", trace, "--report", "report.json", "--history", "history.jsonl", "--duration", "5s")
	report, _ := os.ReadFile(filepath.Join(e.dir, "report.json"))
	e.expect(json.Valid(report), "the report is %s", report)
	e.reports("check", "history.jsonl")
	history, _ := os.ReadFile(filepath.Join(e.dir, "history.jsonl"))
	e.fails("", "check", e.file("forged.jsonl", regexp.MustCompile(`("(count|total)\\?":)`).ReplaceAllString(string(history), "${1}9")))
	e.fails("lon", "replay", "commute", "--trace", e.file("flat.csv", "player,time,lat\nann,0,52\n"))
	e.fails("nonsense", "replay", "nonsense")
	e.fails("", "check", e.file("junk.jsonl", "junk\n"))
	e.fails("", "check", e.file("empty.jsonl", ""))
}

func (e *examiner) cityFiles() {
	good := cities["minimal"].toml()
	for cause, text := range map[string]string{
		"regional": strings.Replace(good, `"regional"`, `"edge"`, 1),
		"cloud":    strings.Replace(good, `"edge"`, `"cloud"`, 1),
		"n-e1":     strings.Replace(good, "n-e2", "n-e1", 1),
		"../up":    strings.Replace(good, "n-e2", "../up", 1),
		"jitter":   strings.Replace(good, "jitter = 1", "jitter = -1", 1),
		"jiter":    strings.Replace(good, "jitter", "jiter", 1),
		"lat":      strings.Replace(good, "lat = 52", "lat = 152", 1),
		"bad.toml": good + "[[",
	} {
		e.fails(cause, "up", "--dir", "unused", "--city", e.file("bad.toml", text))
	}
	// The least that the interface asks of a city: three regionals, here even in one domain.
	bare := city{metros: 1, regionals: 3}.toml()
	for policy, text := range map[string]string{
		"follow": strings.NewReplacer("dc2", "dc1", "dc3", "dc1").Replace(bare), "static": bare, "regional": good,
		"greedy": strings.NewReplacer("dc2", "dc1", "dc3", "dc1", "hub1", "dc1").Replace(good),
	} {
		c, _ := newCluster("default", filepath.Join(e.dir, policy))
		c.flags = []string{"--placement", policy, "--city", filepath.Join("..", e.file("city.toml", text))}
		for round := 1; round <= 2; round++ {
			err := c.up()
			e.expect(err == nil, "%s: %v", policy, err)
			if err == nil {
				entry := c.nodes[len(c.nodes)-1].Name
				e.gives(c.send(15*time.Second, entry, "POST", "/v1/call/score/s/add", `{"n":1}`), fmt.Sprintf(`{"total":%d}`, round))
				got := e.succeeds(c.send(15*time.Second, entry, "POST", "/v1/call/presence/p/leave", `{"player":"x"}`))
				e.expect(got.header.Get("Tagalong-Saved") == "yes", "%s: %v", policy, got)
				l, _ := c.inspect(entry, "score/s")
				e.expect(len(l.Replicas) >= 3 && (policy != "regional" || strings.HasPrefix(l.Owner, "n-r")), "%s: %+v", policy, l)
			}
			e.expect(c.stop(os.Interrupt), "%s: `up` did not exit with 0 on SIGINT", policy)
			c.flags = nil // it resumes from the folder alone
		}
	}
}
