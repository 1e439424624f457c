package main

import "testing"

func TestSmallScenesHaveNoFault(t *testing.T) {
	for _, name := range []string{"order", "rivals", "cas", "own-cas", "put-cas", "restart", "deploy", "trespass"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if r := search(mustFind(t, name), none, 1_000_000); !r.whole {
				t.Fatal(r)
			}
		})
	}
}

// Each flaw must be what causes its fault: as many states of the sound rules show none.
func TestEveryFlawIsNoticed(t *testing.T) {
	for _, f := range flaws {
		t.Run(f.name, func(t *testing.T) {
			t.Parallel()
			s := mustFind(t, f.scene)
			flawed := search(s, f.flaw, 1_000_000)
			if flawed.fault == "" {
				t.Fatal(flawed)
			}
			if sound := search(s, none, flawed.states); sound.fault != "" {
				t.Fatalf("with no flaw: %v", sound)
			}
		})
	}
}

func mustFind(t *testing.T, name string) scene {
	t.Helper()
	for _, s := range scenes {
		if s.name == name {
			return s
		}
	}
	t.Fatalf("no scene is named %q", name)
	return scene{}
}
