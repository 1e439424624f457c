package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/google/uuid"
)

// Books are ledgers that pay each other by message and tell a bank, amid a run's faults, and while releases and backups come and go.
type books struct {
	*run
	payers    []*payer
	writers   []*writer
	followers []*follower
	bank      *bank
	steps     int // of the ledgers' migrations
	backups   int
}

// A payer makes numbered payments by plain HTTP, each until it is saved. So every log of them must read 1, 2, 3 and so on.
type payer struct {
	*client
	who, from, to string
	paid          atomic.Int64
	backedUp      int // how many it had paid when the last backup began
	ids           []string
}

func (r *run) openBooks(bank *bank) (*books, error) {
	b := &books{run: r, bank: bank, followers: r.newFollowers(r.cluster)}
	for i, function := range ledgers {
		for j, other := range ledgers {
			b.payers = append(b.payers, &payer{client: r.newClient(pick(r.random, r.everyone)),
				who: function + "-" + other, from: fmt.Sprint(function, "/", j%2), to: fmt.Sprint(other, "/", i%2)})
		}
	}
	if err := errors.Join(r.cluster.installLedgers(), bank.nameIn(r.cluster)); err != nil {
		return nil, err
	}
	for _, function := range ledgers {
		for _, name := range []string{"/0", "/1", "/dormant"} {
			got := r.cluster.send(10*time.Second, r.everyone[0], "POST", "/v1/call/"+function+name+"/wind", "{}")
			r.try(answers, got.status == 200, "winding %s%s: %v", function, name, got)
		}
		got := r.cluster.send(10*time.Second, r.everyone[0], "POST", "/v1/call/"+function+"/idle/note", `{"Who":"once","N":1}`)
		r.try(answers, got.status == 200, "%s/idle: %v", function, got)
	}
	var err error
	b.writers, err = r.hireWriters()
	return b, err
}

func (b *books) start(load *sync.WaitGroup) {
	for _, p := range b.payers {
		load.Go(p.work)
	}
	for _, w := range b.writers {
		load.Go(w.work)
	}
	for _, f := range b.followers {
		load.Go(f.work)
	}
	load.Go(b.release)
	load.Go(b.shuffle)
}

func (p *payer) pay(c *cluster, n int, session string) reply {
	function, to, _ := strings.Cut(p.to, "/")
	body, _ := json.Marshal(order{p.who, function, to, n})
	return c.send(3*time.Second, p.entry, "POST", "/v1/call/"+p.from+"/pay", string(body),
		"Idempotency-Key", p.ids[n-1], "Tagalong-Session", session, "Tagalong-Timeout-Ms", "1000")
}

func (p *payer) work() {
	session := ""
	for n := 1; !p.over.Load(); n++ {
		p.ids = append(p.ids, uuid.NewString())
		saved := within(90*time.Second, func() bool {
			if p.random.IntN(8) == 0 {
				p.entry = pick(p.random, p.everyone)
			}
			got := p.pay(p.cluster, n, session)
			saved := got.header.Get("Tagalong-Saved")
			if saved == "yes" {
				session = got.header.Get("Tagalong-Session")
			} else if got.status/100 == 4 && got.status != 429 || saved == "local" {
				p.try(validRequest, false, "payment %d of %s: %v", n, p.who, got)
			}
			return saved == "yes"
		})
		if p.try(answers, saved, "payment %d of %s", n, p.who); !saved {
			return
		}
		if p.paid.Store(int64(n)); n%8 == 0 {
			p.cluster.send(time.Second, p.entry, "POST", "/v1/call/"+p.from+"/renege", "{}")
		}
		time.Sleep(time.Duration(p.random.IntN(900)) * time.Millisecond)
		got := p.cluster.send(time.Second, p.entry, "POST", "/v1/call/"+p.from+"/show", `{"now":true}`, "Tagalong-Session", session)
		if got.status == 200 {
			shown := pageOf([]byte(got.body))
			p.examine(shown, "%s at %s", p.from, got.header.Get("Tagalong-Node"))
			length, err := shown.run(p.who)
			p.try(causalOrder, err == nil && (length == n || functionOf(p.from) == "bounded"), "after payment %d of %s, %d show: %v", n, p.who, length, err)
		}
	}
}

// release deploys code that moves every key, code that fails, and rollbacks. After the bad code it takes a backup, with the bank closed.
func (b *books) release() {
	insist := func(what string, do func() error) { b.eventually(answers, time.Minute, what, do) }
	for version := 1; !b.over.Load(); version += 4 {
		for _, broken := range []bool{false, false, true} {
			if time.Sleep(2 * time.Second); !broken {
				b.steps++
			}
			insist("deploying", func() error { return b.cluster.deploy(b.steps, broken) })
		}
		b.bank.closed.Store(true)
		time.Sleep(4 * time.Second)
		b.backUp()
		b.bank.closed.Store(false)
		mended := true
		for _, function := range ledgers {
			_, err := b.cluster.command("rollback", function, "1")
			b.try(migrates, err != nil, "%s was rolled back across its migrations", function)
			insist("rolling back", func() error {
				_, err = b.cluster.command("rollback", function, fmt.Sprint(version+2))
				return err
			})
			mended = mended && err == nil
		}
		if !mended { // which is a finding already. The bad code would add false ones, of timers and messages
			insist("deploying", func() error { return b.cluster.deploy(b.steps, false) })
		}
		time.Sleep(3 * time.Second)
	}
}

// backUp may fail amid faults. If it doesn't, its file must be good.
func (b *books) backUp() {
	var paid []int
	for _, p := range b.payers {
		paid = append(paid, int(p.paid.Load()))
	}
	if _, err := b.cluster.command("backup", "backup"); err == nil {
		b.backups++
		for i, p := range b.payers {
			p.backedUp = paid[i]
		}
	}
}

func (b *books) shuffle() {
	for random := b.source(-1); !b.over.Load(); time.Sleep(300 * time.Millisecond) {
		group := pick(random, ledgers) + pick(random, []string{"/0", "/1", "/go", "/typescript"})
		b.cluster.send(time.Second, pick(random, b.everyone), "POST", "/v1/groups/"+group+"/move", fmt.Sprintf(`{"to":%q}`, pick(random, b.everyone)))
	}
}

// balance waits until each payment that its sender shows has arrived and has rung its timer, once, and no other has.
func (b *books) balance(c *cluster, when string, least func(*payer) int) {
	each(b.payers, func(p *payer) {
		var from, to page
		b.eventually(delivers, 30*time.Second, when+", "+p.who, func() error {
			entry := pick(p.random, b.everyone)
			from, to = c.page(entry, p.from), c.page(entry, p.to)
			sent, badSent := from.run(p.who)
			got, badGot := to.run("from-" + p.who)
			if rung := from.number("rung/" + p.who); from == nil || sent < least(p) || got != sent || rung != sent*(sent+1)/2 || from["hits"] != "" {
				return errors.Join(badSent, badGot, fmt.Errorf("%d paid, %d sent, %d arrived, timers sum to %d, hits=%q", least(p), sent, got, rung, from["hits"]))
			}
			return errors.Join(badSent, badGot)
		})
		b.examine(from, "%s, %s", when, p.from)
		b.bank.reconcile(c, when, p)
	})
	each(ledgers, func(function string) {
		var idle, dormant page
		read := func() bool {
			idle, dormant = c.page(b.everyone[0], function+"/idle"), c.page(b.everyone[0], function+"/dormant")
			return idle != nil && dormant != nil
		}
		answered := within(30*time.Second, read)
		if b.try(answers, answered, "%s, the idle ledgers of %s", when, function); !answered {
			return
		}
		b.try(migrates, idle["log/once"] == " 1", "%s, %s/idle has %v", when, function, idle)
		b.examine(dormant, "%s, %s/dormant", when, function)
		b.eventually(delivers, 30*time.Second, when+", the repeating timer of "+function, func() error {
			if p := c.page(b.everyone[0], function+"/dormant"); p == nil {
				return errors.New("its group doesn't answer")
			} else if p.number("ticks") <= dormant.number("ticks") {
				failed, _ := c.command("failed", function+"/dormant") // as when bad code could not be replaced
				return fmt.Errorf("it stands at %v\n%s", p, failed)
			}
			return nil
		})
	})
	followers := b.followers
	if c != b.cluster {
		followers = b.newFollowers(c)
	}
	each(followers, func(f *follower) { f.compare(when) })
}

// close checks the books, and then those of the last backup, which holds failed messages and requests: in a fresh cluster, and over the old one.
func (b *books) close() error {
	b.balance(b.cluster, "at the end", func(p *payer) int { return int(p.paid.Load()) })
	each(b.writers, (*writer).check)
	if b.backups == 0 {
		b.backUp()
	}
	b.record.Reached["backups"] = b.backups
	for _, p := range b.payers {
		b.record.Reached["payments"] += int(p.paid.Load())
	}
	for _, f := range b.followers {
		b.record.Reached["changes fed"] += f.read
	}
	before := b.bank.attempts.Load()
	b.record.Reached["requests"] = int(before)
	defer func() { b.record.Reached["requests released"] = int(b.bank.attempts.Load() - before) }()
	fresh, err := newCluster(b.name, filepath.Join(b.cluster.dir, "fresh"))
	if err != nil {
		return err
	}
	defer fresh.stop(os.Interrupt)
	if err := fresh.up(); err != nil {
		return err
	}
	return errors.Join(b.restoreInto(fresh, "in a fresh cluster"), b.restoreInto(b.cluster, "turned back", "--overwrite"))
}

func (b *books) restoreInto(c *cluster, when string, flags ...string) error {
	before := b.bank.attempts.Load()
	if _, err := c.command(append([]string{"restore", filepath.Join(b.cluster.dir, "backup")}, flags...)...); err != nil {
		return err
	}
	if err := b.bank.release(c, when, before); err != nil {
		return err
	}
	if err := c.deploy(b.steps, false); err != nil {
		return err
	}
	each(b.payers, func(p *payer) {
		if p.backedUp > 0 { // a repeat must count once
			got := p.pay(c, 1, "")
			b.try(remembered, got.status == 200, "%s, the first payment of %s again: %v", when, p.who, got)
		}
	})
	b.balance(c, when, func(p *payer) int { return p.backedUp })
	if c == b.cluster {
		each(b.writers, func(w *writer) { w.checkWatches(when) })
	}
	return nil
}
