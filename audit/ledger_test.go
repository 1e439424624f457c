package main

import (
	"maps"
	"testing"
)

func TestEachFlawOfALedgerIsFound(t *testing.T) {
	sound := page{
		"log/ann": " 1 2 4", "count/ann": "3", "total": "3", "end/ann": "2000", "lease/ann": "2000",
		"wound": "0", "ticked": "1050", "ticks": "5", "now": "1999",
	}
	if err := sound.flaws().err(); err != nil {
		t.Fatal(err)
	}
	for _, c := range []struct {
		key, value string
		broken     promise
	}{
		{"log/ann", " 1 4 2", inOrder}, {"log/ann", " 1 2 2", inOrder}, {"log/ann", " 1 2", atMostOnce}, {"total", "4", atMostOnce},
		{"b/total", "1", migrates}, {"now", "2000", expires}, {"lease/ann", "", expires}, {"ticks", "6", delivers}, {"ticks", "3", delivers},
	} {
		flawed := maps.Clone(sound)
		if flawed[c.key] = c.value; flawed.flaws()[c.broken] == nil {
			t.Errorf("%s=%q passes", c.key, c.value)
		}
	}
	if _, err := sound.run("ann"); err == nil {
		t.Error("a log with a gap is a run")
	}
}

func TestALostDiskExplainsSessionLostOnlyIfItHeldAWriteAlone(t *testing.T) {
	for saved, sound := range map[string]bool{"local": true, "yes": false} {
		s := &script{group: group{"kv/causal", "causal"}}
		w := s.stamped(1, 1)
		w.Saved, s.Faults = saved, []fault{{Kind: "wipe", Nodes: []string{"a"}, From: w.End + 1}}
		told := s.dump(1, 0, 0, 0)
		fail(told, 410, "no")
		told.Code = "session_lost"
		if found := check(&s.record); (found[validRequest] == nil) != sound {
			t.Errorf("saved: %s: %v", saved, found)
		}
	}
}
