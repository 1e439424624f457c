package main

import (
	"context"
	"fmt"
	"log"
	"sync/atomic"
	"time"
)

// checked ends the program at a wrong answer. A call must show every write that was answered before it began.
type checked struct {
	store  store
	counts bool // a version is the number of writes so far
	mayLag bool // a read need not, and is counted as stale
	stale  atomic.Int64
	keys   [keys]struct{ sent, answered atomic.Uint64 }
}

func (c *checked) write(caller int, key uint64) error {
	k := &c.keys[key]
	k.sent.Add(1)
	least := k.answered.Load() + 1
	version, err := c.call(c.store.write, caller, key)
	if err != nil {
		return err
	} else if version < least {
		log.Fatalf("a write to key %d gave version %d, after one that gave %d", key, version, least-1)
	}
	for highest := k.answered.Load(); highest < version && !k.answered.CompareAndSwap(highest, version); highest = k.answered.Load() {
	}
	return nil
}

func (c *checked) read(caller int, key uint64) error {
	least := c.keys[key].answered.Load()
	version, err := c.call(c.store.read, caller, key)
	if err == nil && version < least {
		if c.stale.Add(1); !c.mayLag {
			log.Fatalf("a read of key %d gave version %d, after a write that gave %d", key, version, least)
		}
	}
	return err
}

func (c *checked) call(method func(context.Context, int, string) (uint64, error), caller int, key uint64) (uint64, error) {
	ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
	defer cancel()
	version, err := method(ctx, caller, fmt.Sprint("k", key))
	if sent := c.keys[key].sent.Load(); err == nil && c.counts && version > sent {
		log.Fatalf("key %d has counted %d writes, of %d", key, version, sent)
	}
	return version, err
}

// expectValue ends the program unless a key holds its own name, which is what every put writes.
func expectValue(key string, value []byte) {
	if string(value) != key {
		log.Fatalf("%s holds %q", key, value)
	}
}
