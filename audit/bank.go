package main

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"
)

const bankSecret = "with which the audit's bank is signed for"

// A bank is the HTTP service to which ledgers report their payments. It fails some first attempts, and all while it is closed.
type bank struct {
	*run
	*httptest.Server
	closed   atomic.Bool
	attempts atomic.Int64
	keys     sync.Map // by order
}

func (r *run) openBank() *bank {
	b := &bank{run: r}
	b.Server = httptest.NewServer(b)
	return b
}

func (b *bank) nameIn(c *cluster) error {
	if err := os.WriteFile(filepath.Join(c.dir, "secrets"), []byte("whsec_"+base64.StdEncoding.EncodeToString([]byte(bankSecret))), 0o600); err != nil {
		return err
	}
	_, err := c.command("endpoints", "set", "bank", b.URL, "--secrets", "secrets")
	return err
}

func signature(header http.Header, body []byte) string {
	mac := hmac.New(sha256.New, []byte(bankSecret))
	_, _ = fmt.Fprintf(mac, "%s.%s.%s", header.Get("Idempotency-Key"), header.Get("Webhook-Timestamp"), body)
	return "v1," + base64.StdEncoding.EncodeToString(mac.Sum(nil))
}

// ServeHTTP would see a run that never committed as a second key, since its payer tries again, and each run has its own.
func (b *bank) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	var o order
	body, err := io.ReadAll(r.Body)
	if err != nil {
		return // its sender was killed
	}
	b.attempts.Add(1)
	key := r.Header.Get("Idempotency-Key")
	b.try(requests, json.Unmarshal(body, &o) == nil && r.URL.Path == "/paid", "the bank gets %s %s", r.URL, body)
	b.try(requests, r.Header.Get("Webhook-Signature") == signature(r.Header, body), "the signature of %v", o)
	_, follows := b.keys.Load(order{o.Who, o.Function, o.To, o.N - 1})
	first, repeats := b.keys.LoadOrStore(o, key)
	b.try(requests, key == first, "%v comes under the keys %s and %s", o, first, key)
	b.try(inOrder, follows || o.N == 1, "the bank gets %v before the one before it", o)
	switch {
	case b.closed.Load(), !repeats && o.N%16 == 3:
		w.WriteHeader(http.StatusServiceUnavailable)
	case !repeats && o.N%16 == 11:
		panic(http.ErrAbortHandler)
	default:
		time.Sleep(time.Duration(o.N%4) * 50 * time.Millisecond) // so that faults meet requests in flight
		_, _ = w.Write(body)
	}
}

// reconcile waits until the bank has just the payments that their sender shows, and each of its answers has run once.
func (b *bank) reconcile(c *cluster, when string, p *payer) {
	b.eventually(requests, 90*time.Second, when+", "+p.who, func() error {
		from, known := c.page(pick(p.random, b.everyone), p.from), 0
		for o := range b.keys.Range {
			if o.(order).Who == p.who {
				known++
			}
		}
		if sent, cleared := len(from.log(p.who)), from.number("cleared/"+p.who); from == nil || known < sent || known > len(p.ids) || cleared != sent*(sent+1)/2 {
			return fmt.Errorf("%d sent, the bank has %d, and its answers sum to %d", sent, known, cleared)
		}
		return nil
	})
}

// release lets a restored cluster's requests go. Until then, none may have been added to the attempts before the restore.
func (b *bank) release(c *cluster, when string, before int64) error {
	if err := b.nameIn(c); err != nil {
		return err
	}
	time.Sleep(3 * time.Second)
	b.try(requests, b.attempts.Load() == before, "%s, %d requests have left unreleased", when, b.attempts.Load()-before)
	_, err := c.command("endpoints", "release")
	return err
}
