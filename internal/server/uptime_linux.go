package server

import (
	"encoding/json"
	"os"
	"strings"
	"sync"
	"time"
)

// A node that restarts may be able to ask nobody for the time, and its date may be wrong. But its machine's uptime has run on.

// An uptimeClock carries the cluster's time from one run to the next, until the machine boots. Turns own it.
type uptimeClock struct {
	boot     bootRecord
	file     privateFile
	lookedAt time.Time
	saving   sync.Mutex
}

type bootRecord struct {
	ID   string    `json:"boot_id"`
	Time time.Time `json:"booted"` // the cluster's, or zero
}

func (c *uptimeClock) open(file privateFile) {
	id, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	c.file, c.boot.ID = file, strings.TrimSpace(string(id))
	var saved bootRecord
	if text, _ := file.Read(); json.Unmarshal(text, &saved) == nil && saved.ID == c.boot.ID && saved.ID != "" {
		c.boot = saved
	}
}

// follow saves the record only when the time has left the uptime.
func (c *uptimeClock) follow(clusterTime func() time.Time) {
	if time.Since(c.lookedAt) < time.Second {
		return
	}
	c.lookedAt = time.Now()
	if booted := bootTime(clusterTime()); booted.Sub(c.boot.Time).Abs() > time.Second/2 && c.saving.TryLock() {
		c.boot.Time = booted
		text, _ := json.Marshal(c.boot)
		go func() {
			defer c.saving.Unlock()
			if c.file.Write(text) != nil {
				_ = os.Remove(string(c.file)) // an old one would mislead
			}
		}()
	}
}

// close waits for the last save.
func (c *uptimeClock) close() { c.saving.Lock() }

// now is zero if no run since the boot has had the cluster's time.
func (c *uptimeClock) now() time.Time {
	if c.boot.Time.IsZero() {
		return time.Time{}
	}
	date := time.Now().Round(0)
	return c.boot.Time.Add(date.Sub(bootTime(date)))
}
