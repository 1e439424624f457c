package main

import (
	"encoding/json"
	"os"
	"path/filepath"
	"time"
)

// A backup is the last one that claimed to be complete, of those taken amid a run's calls and faults.
type backup struct {
	*run
	start, end moment
	complete   int
}

func (b *backup) take() {
	start := b.now()
	if _, err := b.cluster.command("backup", "whole"); err == nil {
		b.start, b.end = start, b.now()
		b.complete++
	}
}

func (b *backup) repeat() {
	for !b.over.Load() {
		b.take()
		time.Sleep(3 * time.Second)
	}
}

// verify restores it into a fresh cluster, and records what each group of marks holds there, as a read that lasted as long as the backup.
func (b *backup) verify() error {
	if b.record.Reached["backups under load"] = b.complete; b.complete == 0 {
		b.take()
	}
	fresh, err := newCluster(b.name, filepath.Join(b.cluster.dir, "fresh"))
	if err != nil {
		return err
	}
	defer fresh.stop(os.Interrupt)
	if err := fresh.up(); err != nil {
		return err
	}
	if _, err := fresh.command("restore", filepath.Join(b.cluster.dir, "whole")); err != nil {
		return err
	}
	turns := make(chan string, 8*len(b.everyone))
	for i := range cap(turns) {
		turns <- b.everyone[i%len(b.everyone)]
	}
	each(b.known(), func(g group) {
		if functionOf(g.name) != "kv" || isRegister(g.name) {
			return
		}
		entry := <-turns
		defer func() { turns <- entry }()
		read := &call{Group: g.name, Level: g.level, Method: "dump", Entry: entry, Start: b.start, End: b.end}
		within(30*time.Second, func() bool {
			got := fresh.send(6*time.Second, entry, "POST", "/v1/call/"+g.name+"/dump", "{}")
			read.Status = got.status
			return read.ok() && json.Unmarshal([]byte(got.body), &read.Result) == nil
		})
		b.lock.Lock()
		defer b.lock.Unlock()
		b.record.Restored = append(b.record.Restored, read)
	})
	return nil
}

// checkRestored demands each mark at most once and, unless the group is causal, all that were acknowledged before the backup.
func (h *history) checkRestored(read *call, found findings) {
	if !read.ok() {
		found.add(backedUp, "%v, after the restore", read)
		return
	}
	shown := h.marks(read, found)
	for _, w := range h.writes {
		if read.Level != "causal" && w.acked < read.Start && !shown.has(w.index) {
			found.add(backedUp, "the restored %v lacks %v", read, w.tries)
		}
	}
}
