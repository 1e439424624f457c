package main

import (
	"errors"
	"fmt"
	"strings"
	"syscall"
	"time"
)

// restartBesideOutage restarts some nodes in turn, cleanly or not, while another is out. After clean stops, idle groups must work at once.
// After a crash, those shared with it may stop meanwhile, but not answer wrongly, and must work once it is back.
func (r *run) restartBesideOutage() error {
	if err := r.settle(); err != nil {
		return err
	}
	out := []string{r.victim()}
	err := r.during(pick(r.random, []string{"kill", "pause", "partition"}), out, func() error {
		crashed := false
		for range 3 {
			name, cleanly := pick(r.random, r.except(out)), r.random.IntN(3) > 0
			if err := errors.Join(r.restart(name, cleanly), r.linger(2*time.Second)()); err != nil {
				return err
			}
			if crashed = crashed || !cleanly; !crashed {
				r.try(answers, within(30*time.Second, func() bool { return r.cluster.ready(name) }), "%s is ready without %s", name, out[0])
				r.mustWork(majorityWorks, r.idle, r.except(out), "after a clean restart of "+name+", without "+out[0])
			}
		}
		return nil
	})
	if err := errors.Join(err, r.settle()); err != nil {
		return err
	}
	r.mustWork(majorityWorks, r.idle, r.everyone, "after restarts beside the outage of "+out[0])
	return nil
}

func (r *run) restart(name string, cleanly bool) error {
	if cleanly {
		return r.whileStopped(name, r.linger(300*time.Millisecond))
	}
	return r.during("kill", []string{name}, r.linger(300*time.Millisecond))
}

func (r *run) whileStopped(name string, meanwhile func() error) error {
	f := fault{Kind: "term", Nodes: []string{name}, From: r.now()}
	if err := r.signal(name, syscall.SIGTERM); err != nil {
		return err
	}
	r.try(answers, within(15*time.Second, func() bool { return r.signal(name, 0) != nil }), "%s ends on SIGTERM", name)
	err := r.during("kill", f.Nodes, meanwhile)
	f.To = r.now()
	r.record.Faults = append(r.record.Faults, f)
	return err
}

// restoreStopped puts back a copy that was taken after a clean stop, which deserves no more trust than any other.
func (r *run) restoreStopped() error {
	name := r.victim()
	if err := errors.Join(r.settle(), r.whileStopped(name, func() error { return r.copyNow(name) }), r.settle(), r.linger(3*time.Second)()); err != nil {
		return err
	}
	return r.loseDisk("restore", name, false, func() error { return r.putBack(name) })
}

// moveFolders replaces some stopped nodes' folders with exact copies, as a move to other disks does. Nothing is lost, so all must go on.
func (r *run) moveFolders() error {
	names := pick(r.random, [][]string{r.some(), r.everyone})
	err := errors.Join(r.settle(), r.during("kill", names, func() (err error) {
		for _, name := range names {
			err = errors.Join(err, r.copyNow(name), r.putBack(name))
		}
		return err
	}))
	if err := errors.Join(err, r.awaitStrength("move", strings.Join(names, ", "))); err != nil {
		return err
	}
	r.mustWork(majorityWorks, r.idle, r.everyone, fmt.Sprint("after moving the folders of ", names))
	return nil
}
