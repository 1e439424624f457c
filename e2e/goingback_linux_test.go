package e2e

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"tagalong/internal/tools/localtest"
	"tagalong/internal/tools/localtest/damage"
)

// A folder gains some things whatever the cluster's version: parity files, tables with blocks cut out, a blank log,
// a longer shutdown record, and a list of its disks. The last release must bear them all, and this one what that release then makes of them.
func TestAnEarlierReleaseIsUpgradedAndComesBackWithNothingLost(t *testing.T) {
	if *upgradeFrom == "" {
		t.Skip("needs -upgrade-from")
	}
	old, next := otherRelease(t, *upgradeFrom), localtest.Binary(t)
	b := foundBoxes(t, old, "--memory-mib", "256")
	adds, values := 0, map[string]string{}
	check := func() {
		t.Helper()
		b.await("", "status", "--wait", "30s")
		b.await("", "move", "kv/count", "r1")
		adds++
		b.add("kv/count", adds)
		for group, value := range values {
			b.await("", "move", group, "r1")
			b.await(value, "call", group, "get", `{"key":"k"}`)
		}
		if aside, _ := filepath.Glob(b.data + "/*/store.aside*"); len(aside) > 0 {
			t.Fatalf("stores were set aside: %v", aside)
		}
	}
	startAs := func(release string) {
		t.Helper()
		b.programs[1] = release
		b.start(1)
		check()
	}
	stop := func() { b.running[1].Stop(syscall.SIGTERM) }
	kill := func() { b.running[1].Stop(syscall.SIGKILL) }
	b.await("", "call", "kv/count", "put", `{"key":"k","value":""}`)
	check()
	stop()
	startAs(next)

	for i := range 40 {
		var value strings.Builder
		for value.Len() < 100_000 {
			value.WriteString(rand.Text())
		}
		group := fmt.Sprint("kv/ballast", i)
		values[group] = value.String()
		b.await("", "call", group, "put", `{"key":"k","value":"`+values[group]+`"}`)
	}
	stop()
	spoilBeyondParity(t, b.folder(1), values["kv/ballast2"])
	startAs(next)
	b.running[1].AwaitOutput("cut bad blocks out")

	// The earlier release writes round the log, and blanks nothing.
	stop()
	startAs(old)
	for group, value := range values {
		b.await("", "call", group, "put", `{"key":"more","value":"`+value+`"}`)
	}
	stop()
	if startAs(next); strings.Contains(b.running[1].Output(), "torn or damaged") {
		t.Error("a sound log is taken for torn")
	}

	for _, end := range []func(){kill, func() { b.cutPower(1) }} {
		for _, release := range []string{old, next} {
			end()
			startAs(release)
		}
	}

	kill()
	if err := os.RemoveAll(b.folder(1) + "/store"); err != nil {
		t.Fatal(err)
	}
	startAs(old)
	stop()
	startAs(next)
}

func spoilBeyondParity(t *testing.T, folder, value string) {
	tables, _ := filepath.Glob(folder + "/store/*.sst")
	for _, table := range tables {
		content, _ := os.ReadFile(table)
		if at := bytes.Index(content, []byte(value[20_000:20_040])); at >= 0 && damage.Zero(at, at+50_000).ToFile(table) == nil {
			return
		}
	}
	t.Fatal("no table holds the value")
}
