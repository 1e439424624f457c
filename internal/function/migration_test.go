package function

import (
	"math/rand/v2"
	"testing"
)

// codeNamed has a hook if its name begins with h.
func codeNamed(name string) Deployment {
	if name[0] == 'h' {
		return release(name, "get", MigrateMethod)
	}
	return release(name, "get")
}

// deployed adds a version. One that isn't listed is from a release that took any code.
func deployed(versions []Deployment, name string, listed bool) []Deployment {
	d := codeNamed(name)
	d.Version, d.Listed = uint64(len(versions)+1), listed
	return Append(versions, d)
}

func TestARollbackAfterAnUpgradeMayUndoAnOrdinaryRelease(t *testing.T) {
	var versions []Deployment
	for i, name := range []string{"a", "hook", "a", "c"} {
		versions = deployed(versions, name, i == 3)
	}
	if err := CheckNext(versions, codeNamed("a")); err != nil {
		t.Fatal(err)
	}
	if versions = deployed(versions, "a", true); versions[4].Lacks(versions, 2) {
		t.Error("the code no longer takes the groups that it served before the release")
	}
}

func TestAnyVersionThatIsAcceptedTakesEveryStoredState(t *testing.T) {
	names, accepted, refused := []string{"a", "b", "c", "h1", "h2"}, 0, 0
	for seed := range uint64(2000) {
		rng := rand.New(rand.NewPCG(seed, 0))
		var versions []Deployment
		var history []string
		for upgradeAt, step := 1+rng.IntN(5), 0; step < 9; step++ {
			name, listed := names[rng.IntN(len(names))], step >= upgradeAt
			if listed && CheckNext(versions, codeNamed(name)) != nil {
				refused++
				continue
			}
			versions, history, accepted = deployed(versions, name, listed), append(history, name), accepted+1
			for written := range uint64(len(versions)) {
				if versions[len(versions)-1].Lacks(versions, written+1) {
					t.Fatalf("after %v, with the upgrade before number %d, the groups of version %d stop", history, upgradeAt+1, written+1)
				}
			}
		}
	}
	if refused == 0 || accepted < refused {
		t.Errorf("%d were accepted, and %d refused", accepted, refused)
	}
}
