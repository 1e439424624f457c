package e2e

import (
	"path/filepath"
	"strings"
	"testing"

	"tagalong/internal/tools/localtest"
)

func TestNodesOfTheLastReleaseRunAModuleOfNewScripts(t *testing.T) {
	c, upgrade := upWithLastRelease(t)
	deploy := func(answer string, flags ...string) localtest.Result {
		return c.Run(append([]string{"deploy", filepath.Dir(localtest.WriteFile(t, "main.ts", `import { define, read } from "tagalong";
for (const name of ["bag", "shop"]) define(name, { consistency: "strict", methods: { get: read("none", (call) => `+answer+`) } });`))}, flags...)...)
	}
	for answer, nodes := range [][]string{{"r1"}, {"r2", "r3", "e2", "e3", "e4"}} { // e1 stays on the last release
		upgrade(nodes...)
		want := strings.Repeat("7", answer+1)
		if r := deploy(want); r.Code != 0 {
			t.Fatal(r)
		}
		for _, group := range []string{"bag/" + want, "shop/" + want} {
			if got := c.MustCall("e1", group, "get", ""); got.Body != want {
				t.Errorf("%s gives %v; want %s", group, got, want)
			}
		}
	}
}
