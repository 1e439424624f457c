package main

import (
	_ "embed"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"
)

//go:embed testdata/ledger/main.go
var ledgerSource string

// ledgers are the functions of that module: one at each level, and a causal one that declares local keys.
var ledgers = []string{"strict", "bounded", "causal", "local"}

const tickMs = 200

func (c *cluster) installLedgers() error { return c.deploy(0, false) }

// deploy ships ledgers that have some migrations. If they are broken, every message and timer fails.
func (c *cluster) deploy(steps int, broken bool) error {
	release := fmt.Sprint("release-", steps, "-", broken)
	source := filepath.Join(c.dir, release, "main.go")
	if _, err := os.Stat(source); err != nil {
		edit := strings.NewReplacer("steps  = 0", fmt.Sprint("steps  = ", steps), "broken = false", fmt.Sprint("broken = ", broken))
		_, err := c.command("init", release)
		if err := errors.Join(err, os.WriteFile(source, []byte(edit.Replace(ledgerSource)), 0o600)); err != nil {
			return err
		}
	}
	for _, function := range ledgers {
		if _, err := c.command("deploy", release, "--name", function); err != nil {
			return err
		}
	}
	return nil
}

// An order is the argument of a ledger's writes.
type order struct {
	Who, Function, To string
	N                 int
}

// A page is all the keys of a ledger.
type page map[string]string

func pageOf(text []byte) (p page) {
	_ = json.Unmarshal(text, &p)
	return p
}

func (c *cluster) page(entry, group string) page {
	if got := c.send(6*time.Second, entry, "POST", "/v1/call/"+group+"/show", `{"now":true}`); got.status == 200 {
		return pageOf([]byte(got.body))
	}
	return nil
}

func (p page) number(key string) int {
	n, _ := strconv.Atoi(p[key])
	return n
}

func (p page) log(who string) (numbers []int) {
	for field := range strings.FieldsSeq(p["log/"+who]) {
		n, _ := strconv.Atoi(field)
		numbers = append(numbers, n)
	}
	return numbers
}

// run reports how far a writer's log goes, if it is 1, 2, 3 and so on.
func (p page) run(who string) (int, error) {
	log := p.log(who)
	for i, n := range log {
		if n != i+1 {
			return 0, fmt.Errorf("the log of %s has %v from place %d", who, log[i:min(i+8, len(log))], i+1)
		}
	}
	return len(log), nil
}

// flaws gives what no state of a ledger may show, at any moment.
func (p page) flaws() findings {
	found, total := findings{}, 0
	for key := range p {
		switch kind, who, _ := strings.Cut(key, "/"); kind {
		case "a", "b":
			found.add(migrates, "%s=%.40s is where the other release keeps it", key, p[key])
		case "count":
			log := p.log(who)
			if total += p.number(key); p.number(key) != len(log) {
				found.add(atMostOnce, "%s is %s, beside a log of %d that ends %v", key, p[key], len(log), log[max(0, len(log)-12):])
			}
			for i := 1; i < len(log); i++ {
				if log[i] <= log[i-1] {
					found.add(inOrder, "%s: %d ran after %d", who, log[i], log[i-1])
				}
			}
		case "end":
			if lease, now := p["lease/"+who], p.number("now"); now != 0 && (lease != "") != (now < p.number(key)) {
				found.add(expires, "at %d, the lease of %s that ends at %s is %q", now, who, p[key], lease)
			}
		}
	}
	if total != p.number("total") {
		found.add(atMostOnce, "the total is %s, and the counts add up to %d", p["total"], total)
	}
	if due := (p.number("ticked") - p.number("wound")) / tickMs; p["ticked"] != "" && (p.number("ticks") > due || p.number("ticks") < due-1) {
		found.add(delivers, "%s ticks were told of, and %d were due", p["ticks"], due)
	}
	return found
}

func (r *run) examine(p page, format string, args ...any) {
	for promise, flaws := range p.flaws() {
		r.try(promise, false, "%s: %s", fmt.Sprintf(format, args...), slices.Min(flaws))
	}
}

// eventually tries a promise until it holds, or the time is up.
func (r *run) eventually(p promise, limit time.Duration, what string, holds func() error) {
	var err error
	met := within(limit, func() bool {
		if err = holds(); err != nil {
			time.Sleep(200 * time.Millisecond)
		}
		return err == nil
	})
	r.try(p, met, "%s: %v", what, err)
}
