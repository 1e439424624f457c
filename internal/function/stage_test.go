package function

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"tagalong/internal/call"
)

func release(module string, methods ...string) Deployment {
	d := Deployment{Name: "f", Code: Code{Module: module}, Manifest: Manifest{Level: call.Strict, Methods: map[string]Method{}}}
	for _, name := range methods {
		d.Manifest.Methods[name] = Method{}
	}
	return d
}

func TestAStageKeepsItsPlayersAsItGrows(t *testing.T) {
	const players = 100_000
	small, _ := release("a", "get").WithShare(release("b", "get", "new"), 0.01)
	large, _ := small.WithShare(small.Staged(), 0.1)
	other, _ := small.WithShare(release("c", "get"), 0.01)
	var inSmall, inLarge, inBoth int
	for i := range players {
		group := call.Group{Name: fmt.Sprint("player", i, "/bag")}
		_, staged := small.CodeFor(group)
		switch {
		case staged != small.Stage.Includes(group.Player()), staged && !large.Stage.Includes(group.Player()), staged == small.Withholds(group, "new"), small.Withholds(group, "get"):
			t.Fatalf("%s is treated in two ways", group)
		case staged && other.Stage.Includes(group.Player()):
			inBoth++
			fallthrough
		case staged:
			inSmall++
		}
		if large.Stage.Includes(group.Player()) {
			inLarge++
		}
	}
	if inSmall < 900 || inSmall > 1100 || inLarge < 9700 || inLarge > 10_300 || inBoth > 30 {
		t.Errorf("of %d players, the stages have %d and %d, and %d meet two releases", players, inSmall, inLarge, inBoth)
	}
	if withdrawn, _ := large.WithShare(large.Staged(), 0); withdrawn.Stage != nil || withdrawn.Code.Module != "a" || len(withdrawn.Manifest.Methods) != 1 || len(large.Manifest.Methods) != 2 {
		t.Errorf("%+v is withdrawn as %+v", large, withdrawn)
	}
}

func TestOnlyCodeThatCanBeWithdrawnIsStaged(t *testing.T) {
	for cause, change := range map[string]func(*Manifest){
		"migrations":   func(m *Manifest) { m.Migrations = []string{"a"} },
		"hook":         func(m *Manifest) { m.Methods[MigrateMethod] = Method{} },
		"removes":      func(m *Manifest) { delete(m.Methods, "get") },
		"access":       func(m *Manifest) { m.Methods["get"] = Method{Access: AnyPlayer} },
		"or life span": func(m *Manifest) { m.Lifespan = time.Hour },
	} {
		next := release("b", "get")
		change(&next.Manifest)
		if _, err := release("a", "get").WithShare(next, 0.5); err == nil || !strings.Contains(err.Detail, cause) {
			t.Errorf("%s: %v", cause, err)
		}
	}
}

func TestARollbackNeverBringsBackWhatOneHasLeft(t *testing.T) {
	// A letter is deployed, a capital is staged, "<" is a rollback, and "!" says that an earlier release made all before it.
	for history, want := range map[string]string{
		"a": "", "ab": "a", "ab<": "", "abc<": "a", "abc<<": "", "ab<c": "a", "zab<c<": "z", "ab<b": "a",
		"abcac!": "a", "aba": "b", "aba!": "", "zaba!c<": "z", "aB": "a", "aB<": "", "aBb": "a", "aBb<": "", "zab<C<": "z",
	} {
		var versions []Deployment
		for _, step := range strings.Split(history, "") {
			next := release(strings.ToLower(step))
			switch {
			case step == "!":
				for i := range versions {
					versions[i].Listed = false
				}
				continue
			case step == "<":
				next, _ = Previous(versions)
			case next.Code.Module != step:
				next, _ = versions[len(versions)-1].WithShare(next, 0.5)
			}
			next.Listed = true
			versions = append(versions, next)
		}
		if got, _ := Previous(versions); got.Code.Module != want || got.Stage != nil {
			t.Errorf("after %s comes %+v", history, got)
		}
	}
}
