package main

import (
	"errors"
	"slices"
	"strings"
	"time"
)

// rewind puts disks back to just before a few writes that a bare majority holds, and then asks the majority that has only those disks in common with it.
// In a busy cluster the peers know enough to expose the copy. In a quiet one they may not, and the group must refuse.
func (r *run) rewind(disks int, othersStayDead bool) error {
	if err := r.settle(); err != nil {
		return err
	}
	g, c := kinds[pick(r.random, []int{0, 0, 3})].named("rewound", r.now().Milliseconds()), r.newClient(pick(r.random, r.everyone))
	if !c.insist(c.create(g), takeoverLimit).ok() || !c.use(g).ok() {
		return errors.New("a healthy cluster made no group")
	}
	r.exists(g)
	time.Sleep(time.Second)
	l, ok := r.cluster.inspect(c.entry, g.name)
	if !ok {
		return errors.New("a healthy cluster knows no layout")
	}
	followers := slices.DeleteFunc(l.Replicas, func(name string) bool { return name == l.Owner })
	r.random.Shuffle(len(followers), func(i, j int) { followers[i], followers[j] = followers[j], followers[i] })
	behind, holders := followers[:len(followers)/2], append([]string{l.Owner}, followers[len(followers)/2:]...)
	if len(holders) <= disks {
		return nil // the writes would be on no disk
	}
	names := holders[r.random.IntN(2):][:disks]
	others := slices.DeleteFunc(slices.Clone(holders), func(holder string) bool { return slices.Contains(names, holder) })
	if c.entry = l.Owner; r.random.IntN(2) == 0 { // a far entry counts the votes itself
		c.entry = pick(r.random, r.except(behind))
	}
	c.use(g)
	revive := func() error { return nil }
	err := r.during("partition", behind, func() error {
		time.Sleep(time.Second) // for the syncs that the verdicts cause
		for _, name := range names {
			if err := r.copyFolder(name); err != nil {
				return err
			}
		}
		for range pick(r.random, []int{1, 1, 1, 3}) {
			c.do(c.write(g), time.Second)
		}
		// The others lose what they had yet to store about the writes.
		killed := holders
		if othersStayDead {
			var err error
			if revive, err = r.begin("kill", others); err != nil {
				return err
			}
			killed = names
		}
		return r.during("kill", killed, func() (err error) {
			for _, name := range names {
				r.noteLoss("restore", name)
				err = errors.Join(err, r.putBack(name))
			}
			return err
		})
	})
	if err != nil {
		return err
	}
	err = r.during("partition", others, func() error {
		if time.Sleep(bound); othersStayDead {
			time.Sleep(4 * time.Second) // the longest that a restarted node waits for others to speak
		}
		each(slices.Concat(names, behind), func(entry string) {
			c := r.newClient(entry)
			c.do(c.read(g), time.Second)
			c.do(c.write(g), time.Second)
		})
		return nil
	})
	name := strings.Join(names, " and ")
	if err := errors.Join(err, revive(), r.awaitStrength("restore", name)); err != nil {
		return err
	}
	r.mustWork(majorityWorks, []group{g}, r.everyone, "after the rewind of "+name)
	return nil
}
