package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/google/uuid"
)

// A scene takes one of the product's clients through a loss that chance seldom arranges.
type scene struct {
	*run
	language, site, other string
	drivers               []*driver
}

func (r *run) playScenes(language string) error {
	if err := r.cluster.installLedgers(); err != nil {
		return err
	}
	s := &scene{run: r, language: language, site: r.everyone[len(r.everyone)-1], other: r.everyone[0]}
	for _, play := range []func() error{s.closeUnsaved, s.closeAfterHealing, s.loseOwnWrites, s.loseAnothersWrite, s.turnBack, s.outliveToken, s.meetDeposedOwner} {
		_, unhealthy := r.cluster.command("status", "--wait", "40s")
		err := errors.Join(unhealthy, play())
		each(s.drivers, (*driver).stop)
		if s.drivers = nil; err != nil {
			return err
		}
	}
	return nil
}

// visit gives a client that knows only the site, once the site has its own copy of the groups.
func (s *scene) visit(groups ...string) (*driver, error) {
	for _, group := range groups {
		for _, entry := range []string{s.other, s.site} {
			if s.cluster.page(entry, group) == nil {
				return nil, fmt.Errorf("a healthy cluster doesn't show %s", group)
			}
		}
	}
	return s.connect(s.cluster.running.Load().Token, s.site)
}

func (s *scene) connect(token, entry string) (*driver, error) {
	d, err := s.cluster.drive(s.language, token, entry)
	if err == nil {
		s.drivers = append(s.drivers, d)
		s.try(answers, d.call("strict/hello", "show", struct{}{}).Code == "", "a new client's first call")
	}
	return d, err
}

func (s *scene) placeLocally(d *driver, group string, numbers ...int) {
	for _, n := range numbers {
		o := d.call(group, "place", order{Who: "me", N: n})
		s.try(localWrites, o.Local, "write %d to %s at a cut-off site: %v", n, group, o)
	}
}

func (s *scene) wantLog(p promise, group string, want ...int) {
	s.eventually(p, 30*time.Second, group, func() error {
		shown := s.cluster.page(s.other, group)
		if !slices.Equal(shown.log("me"), want) || shown.number("count/me") != len(want) {
			return fmt.Errorf("it has %v, not %v", shown, want)
		}
		return nil
	})
}

func (s *scene) wantPlace(group string, want int) {
	s.eventually(converges, 30*time.Second, group, func() error {
		if shown := s.cluster.page(s.other, group); shown == nil || shown.number("at/me") != want {
			return fmt.Errorf("it has %v, not %d", shown, want)
		}
		return nil
	})
}

func (s *scene) wipeSite() error {
	return s.during("kill", []string{s.site}, func() error {
		_, err := s.cluster.command("fault", "wipe", s.site)
		return err
	})
}

func (s *scene) closeUnsaved() error {
	d, err := s.visit("local/unsaved", "causal/refused")
	if err != nil {
		return err
	}
	defer s.wantPlace("local/unsaved", 3)
	return s.during("partition", []string{s.site}, func() error {
		s.placeLocally(d, "local/unsaved", 1, 2, 3)
		refused := d.call("causal/refused", "place", order{Who: "me", N: 1})
		s.try(localWrites, refused.Code != "", "a function that declares no local keys took a write: %v", refused)
		refused = d.call("local/unsaved", "note", order{Who: "me", N: 1})
		s.try(localWrites, refused.Code != "", "a cut-off site took a write that reads: %v", refused)
		closed := d.close()
		s.try(localWrites, closed.Unsaved == 1, "closing reported %d groups with local writes, not 1", closed.Unsaved)
		return nil
	})
}

// closeAfterHealing closes a client that has yet to hear that its writes are saved. What it doesn't report must survive the site.
func (s *scene) closeAfterHealing() error {
	const group = "local/saved"
	d, err := s.visit(group)
	if err != nil {
		return err
	}
	err = s.during("partition", []string{s.site}, func() error {
		s.placeLocally(d, group, 1, 2, 3)
		return nil
	})
	s.wantPlace(group, 3)
	closed := d.close()
	s.try(localWrites, closed.Code == "" && closed.Unsaved == 0, "closing reported writes that the group has taken in: %v", closed)
	err = errors.Join(err, s.wipeSite())
	s.wantPlace(group, 3)
	return err
}

func (s *scene) loseOwnWrites() error {
	const group = "local/own"
	d, err := s.visit(group)
	if err != nil {
		return err
	}
	d.call(group, "place", order{Who: "me", N: 1})
	err = s.during("partition", []string{s.site}, func() error {
		s.placeLocally(d, group, 2, 3)
		return s.wipeSite()
	})
	told := s.settled(d, group)
	s.try(causalOrder, told.Code == "session_lost", "after the loss of its own writes: %v", told)
	next := s.settled(d, group)
	s.try(causalOrder, pageOf(next.Result)["at/me"] == "1", "the read after session_lost: %v", next)
	s.wantPlace(group, 1)
	return err
}

// settled reads until the answer is one that waiting won't change.
func (s *scene) settled(d *driver, group string) (o outcome) {
	within(40*time.Second, func() bool {
		o = d.call(group, "show", struct{}{})
		return o.Code == "" || o.Code == "session_lost"
	})
	return o
}

func (s *scene) loseAnothersWrite() error {
	const group = "local/another"
	reader, noReader := s.visit(group)
	watcher, noWatcher := s.visit(group)
	if err := errors.Join(noReader, noWatcher); err != nil {
		return err
	}
	watch, watched := watcher.start("watch", group, "show", struct{}{}), false
	watcher.await(watch, 5*time.Second)
	err := s.during("partition", []string{s.site}, func() error {
		wrote := s.cluster.send(6*time.Second, s.site, "POST", "/v1/call/"+group+"/place", `{"Who":"gone","N":1}`, "Idempotency-Key", uuid.Must(uuid.NewV7()).String())
		seen := reader.call(group, "show", struct{}{})
		s.try(localWrites, pageOf(seen.Result)["at/gone"] == "1", "%v, and then %v", wrote, seen)
		watched = within(5*time.Second, func() bool { return pageOf(watcher.await(watch, time.Second).Result)["at/gone"] == "1" })
		s.try(watches, watched, "a watch at a cut-off site doesn't show the write that a read there does")
		return s.wipeSite()
	})
	told := s.settled(reader, group)
	s.try(causalOrder, told.Code == "session_lost", "after the loss of a write that it had read: %v", told)
	next := reader.call(group, "note", order{Who: "me", N: 1})
	s.try(answers, next.Code == "", "the call after session_lost: %v", next)
	s.wantLog(converges, group, 1)
	s.eventually(watches, 30*time.Second, "a watch that had seen a lost write", func() error {
		all := watcher.heard(watch)
		if watched && !slices.ContainsFunc(all, func(o outcome) bool { return o.SessionLost }) || pageOf(all[len(all)-1].Result)["log/me"] != " 1" {
			return fmt.Errorf("%v", all)
		}
		return nil
	})
	return err
}

// turnBack restores a backup under a client that has written since, to old groups and to new ones.
func (s *scene) turnBack() error {
	d, noWriter := s.visit()
	watcher, noWatcher := s.visit() // a client is told of a loss once, and its own watch might be the one to hear
	if err := errors.Join(noWriter, noWatcher); err != nil {
		return err
	}
	kept := map[string][]int{}
	for _, function := range ledgers {
		kept[function+"/old"], kept[function+"/new"] = []int{1, 9}, []int{9}
		d.call(function+"/old", "note", order{Who: "me", N: 1})
		s.wantLog(converges, function+"/old", 1)
	}
	if _, err := s.cluster.command("backup", "backup"); err != nil {
		return err
	}
	watching := map[string]int{}
	for group := range kept {
		watching[group] = watcher.start("watch", group, "show", struct{}{})
		for n := 2; n < 6; n++ {
			d.call(group, "note", order{Who: "me", N: n})
		}
	}
	if _, err := s.cluster.command("restore", "backup", "--overwrite"); err != nil {
		return err
	}
	for group, want := range kept {
		o := d.call(group, "note", order{Who: "me", N: 9})
		if function := functionOf(group); function == "causal" || function == "local" {
			s.try(causalOrder, o.Code == "session_lost" && !o.MaybeApplied, "the first write to %s after a restore undid its others: %v", group, o)
			if o.Code != "" {
				o = d.call(group, "note", order{Who: "me", N: 9})
			}
		}
		s.try(answers, o.Code == "", "a write to %s after a restore: %v", group, o)
		s.wantLog(converges, group, want...)
		s.eventually(watches, 15*time.Second, "a watch of "+group+" across a restore", func() error {
			if o := watcher.await(watching[group], time.Second); !slices.Equal(pageOf(o.Result).log("me"), want) {
				return fmt.Errorf("%v", o)
			}
			return nil
		})
	}
	return nil
}

func (s *scene) outliveToken() error {
	var minted struct{ Token string }
	got := s.cluster.send(5*time.Second, s.other, "POST", "/v1/tokens", `{"player":"ann","ttl_s":10}`)
	ended := time.Now().Add(11500 * time.Millisecond)
	if err := errors.Join(got.err(), json.Unmarshal([]byte(got.body), &minted)); err != nil {
		return err
	}
	d, err := s.connect(minted.Token, s.site)
	if err != nil {
		return err
	}
	watching := map[string]int{}
	for _, function := range ledgers {
		watching[function] = d.start("watch", function+"/secret", "show", struct{}{})
	}
	time.Sleep(time.Until(ended))
	each(ledgers, func(function string) {
		s.cluster.send(5*time.Second, s.site, "POST", "/v1/call/"+function+"/secret/note", `{"Who":"me","N":1}`)
		time.Sleep(2 * time.Second)
		all := d.heard(watching[function])
		leaked := slices.ContainsFunc(all, func(o outcome) bool { return pageOf(o.Result)["total"] != "" })
		s.try(watches, len(all) > 0 && all[0].Code == "" && !leaked, "a watch of %s whose token ended before the write: %v", function, all)
	})
	return nil
}

// meetDeposedOwner takes a watch from a bounded group's new owner to the old one, which is cut off and still within the bound.
func (s *scene) meetDeposedOwner() error {
	const group = "bounded/deposed"
	d, err := s.connect(s.cluster.running.Load().Token, s.other)
	if err != nil {
		return err
	}
	watch, n := d.start("watch", group, "show", struct{}{}), 0
	note := func(entry string) {
		n++
		s.cluster.send(6*time.Second, entry, "POST", "/v1/call/"+group+"/note", fmt.Sprintf(`{"Who":"me","N":%d}`, n))
	}
	for range 4 {
		d.enter(s.other)
		note(s.other)
		if _, err := s.cluster.command("move", group, s.site); err != nil {
			return err
		}
		note(s.site)
		err := s.during("partition", []string{s.site}, func() error {
			note(s.other)
			within(time.Second, func() bool { return pageOf(d.await(watch, time.Second).Result).number("total") == n })
			d.enter(s.site)
			time.Sleep(time.Second)
			return nil
		})
		if time.Sleep(2 * time.Second); err != nil {
			return err
		}
	}
	var totals []int
	for _, o := range d.heard(watch) {
		totals = append(totals, pageOf(o.Result).number("total"))
	}
	s.try(watches, slices.IsSorted(totals) && slices.Contains(totals, n), "a watch that met a deposed owner showed %v of %d writes", totals, n)
	return nil
}
