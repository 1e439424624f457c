package server

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"os"
	"slices"
	"sync"
	"time"
)

// A node that restarts may be able to ask nobody for the time, and its date may be wrong. But its machine's uptime has run on.

// An uptimeClock carries the cluster's time from one run to the next, until the machine boots. Turns own it.
type uptimeClock struct {
	path     string
	bootID   []byte    // the kernel's
	booted   time.Time // by the cluster's time, or zero
	lookedAt time.Time
	saving   sync.Mutex
}

// record has a hash that fits neither another boot nor a damaged time.
func (c *uptimeClock) record(booted time.Time) []byte {
	millis := binary.BigEndian.AppendUint64(nil, uint64(booted.UnixMilli()))
	sum := sha256.Sum256(slices.Concat(millis, c.bootID))
	return append(millis, sum[:]...)
}

func (c *uptimeClock) open(path string) {
	c.path = path
	c.bootID, _ = os.ReadFile("/proc/sys/kernel/random/boot_id")
	if saved, _ := os.ReadFile(path); len(saved) >= 8 && len(c.bootID) > 0 {
		if booted := time.UnixMilli(int64(binary.BigEndian.Uint64(saved))); bytes.HasPrefix(saved, c.record(booted)) {
			c.booted = booted
		}
	}
}

func machineUptime() time.Duration {
	now := time.Now()
	return now.Sub(bootTime(now))
}

// follow saves a record only when the time has left the uptime. It leaves out a time that no token may go by.
func (c *uptimeClock) follow(byClocks func() (likely, latest time.Time)) {
	if time.Since(c.lookedAt) < time.Second {
		return
	}
	c.lookedAt = time.Now()
	now, latest := byClocks()
	if booted := bootTime(now); !latest.IsZero() && booted.Sub(c.booted).Abs() > time.Second/2 && c.saving.TryLock() {
		c.booted = booted
		go c.save(c.record(booted))
	}
}

// save needs no sync, since the record is of no use after a boot.
func (c *uptimeClock) save(record []byte) {
	defer c.saving.Unlock()
	if overwrite(c.path, record) != nil {
		_ = os.Remove(c.path) // an old one would mislead
	}
}

// close waits for the last save.
func (c *uptimeClock) close() { c.saving.Lock() }

// now is zero if no run since the boot has had the cluster's time.
func (c *uptimeClock) now() time.Time {
	if c.booted.IsZero() {
		return time.Time{}
	}
	date := time.Now().Round(0)
	return c.booted.Add(date.Sub(bootTime(date)))
}
