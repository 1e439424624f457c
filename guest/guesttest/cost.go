package guesttest

import (
	"bytes"
	"encoding/json"
	"os/exec"
	"strings"
	"time"

	"tagalong/guest"
	"tagalong/guest/entry"
)

// Cost is what a call takes on a node.
type Cost struct {
	Fuel uint64        // about one for each instruction, and the same in every run; a node burns some 4 million in a millisecond
	CPU  time.Duration // on this machine, with warm caches
}

// Cost logs and gives what a call by the admin would cost a node, on the group as it is now, which it leaves so.
// It builds the package under test as a deploy does, which takes seconds. Without tagalong on the PATH it skips the test.
func (w *World) Cost(group, method, argument string) Cost {
	w.t.Helper()
	return w.cost(group, method, argument, guest.Caller{})
}

// CostAs is Cost for a player's call.
func (w *World) CostAs(player, group, method, argument string) Cost {
	w.t.Helper()
	return w.cost(group, method, argument, guest.Caller{Kind: guest.Player, ID: player})
}

func (w *World) cost(group, method, argument string, caller guest.Caller) (cost Cost) {
	w.t.Helper()
	if _, err := exec.LookPath("tagalong"); err != nil {
		w.t.Skip("measuring a call needs tagalong on the PATH")
	}
	function, name, _ := strings.Cut(group, "/")
	d := w.functions[function]
	if d == nil {
		w.t.Fatalf("%q is not FUNCTION/GROUP for a function of this world", group)
	}
	type key struct {
		Name []byte
		entry.Entry
	}
	var keys []key
	if g := w.groups[group]; g != nil {
		for name, e := range g.keys {
			keys = append(keys, key{[]byte(name), e})
		}
	}
	trial, _ := json.Marshal(map[string]any{
		"Export": d.export, "Function": function, "Group": name, "Method": method, "Argument": []byte(argument),
		"Player": caller.ID, "Now": w.now, "Keys": keys, "Config": w.config,
	})
	if w.modules == "" {
		w.modules = w.t.TempDir()
	}
	var complaint bytes.Buffer
	measure := exec.Command("tagalong", "cost", ".", w.modules)
	measure.Stdin, measure.Stderr = bytes.NewReader(trial), &complaint
	answer, err := measure.Output()
	if err == nil {
		err = json.Unmarshal(answer, &cost)
	}
	if err != nil {
		w.t.Fatalf("measuring %s %s: %v\n%s", group, method, err, &complaint)
	}
	w.t.Logf("%s %s costs %d fuel, and %v here", group, method, cost.Fuel, cost.CPU)
	return cost
}
