package operate

import (
	"testing"

	"tagalong/client"
	"tagalong/internal/function"
	"tagalong/samples"
)

func TestAGamesOwnFirstVersionIsNoSample(t *testing.T) {
	var backup contents
	for _, name := range samples.Names() {
		if backup.beganWithSample("inventory") {
			t.Errorf("a module of %d functions passes for the samples", len(backup.Functions))
		}
		backup.Functions = append(backup.Functions, client.Deployment{Name: name, Version: 1, Code: function.Code{Module: "old samples"}})
	}
	backup.Functions = append(backup.Functions, client.Deployment{Name: "bag", Version: 1, Code: function.Code{Module: "own"}})
	if !backup.beganWithSample("inventory") || backup.beganWithSample("bag") {
		t.Error("the samples aren't told from a game's own code")
	}
}
