package guesttest_test

import (
	"errors"
	"maps"
	"testing"

	"tagalong/guest/guesttest"
)

func TestASeededGroupHasHadTheMigrationsBeforeOne(t *testing.T) {
	world := guesttest.New(t, second)
	one := map[string]string{"n": "1"}
	world.Deploy("doubled", second)
	if err := errors.Join(world.Seed("doubled/old", one, "migrate"), world.Seed("doubled/new", one, "")); err != nil {
		t.Fatal(err)
	}
	if got := world.Dump("doubled/old"); !maps.Equal(got, one) {
		t.Errorf("before any call it holds %v", got)
	}
	world.Want("doubled/old", "get", `{}`, "2")
	world.Want("doubled/new", "get", `{}`, "1")
	for group, before := range map[string]string{"doubled/old": "", "doubled/other": "absent", "absent/a": ""} {
		if world.Seed(group, one, before) == nil {
			t.Errorf("%s was seeded before %q", group, before)
		}
	}
}
