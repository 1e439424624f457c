package e2e

import (
	"fmt"
	"testing"

	"tagalong/e2e/testdata/farm"
	"tagalong/guest"
	"tagalong/guest/guesttest"
	"tagalong/internal/tools/localtest"
)

var farms = map[string]*guest.Function{"first": farm.Define("first", false), "second": farm.Define("second", true)}

// farmStory has calls and deploys. A call that must fail has no result.
var farmStory = []struct{ deploy, group, method, want string }{
	{deploy: "first"},
	{group: "ann", method: "thank"}, // the admin has no ID
	{group: "ann", method: "meddle"},
	{group: "ann", method: "nameless"},
	{group: "ann", method: "blank", want: "true"},
	{group: "idle", method: "grain", want: "0"},
	{group: "harvest", method: "sow", want: "0"},
	{group: "mow", method: "sow", want: "0"},
	{deploy: "second"},
	{group: "barn", method: "grain", want: "2"},
	{group: "harvest", method: "grain", want: "10"}, // its old timer never rang
	{group: "idle", method: "grain", want: "0"},     // it was only read, and so has nothing to migrate
}

func tellFarmStory(t *testing.T, deploy func(version string), call func(group, method string) string, expect func(check func() error)) {
	t.Helper()
	for _, step := range farmStory {
		if step.deploy != "" {
			deploy(step.deploy)
			continue
		}
		expect(func() error {
			if got := call("farm/"+step.group, step.method); got != step.want {
				return fmt.Errorf("%+v gave %q", step, got)
			}
			return nil
		})
	}
}

func TestGuesttestAgreesWithACluster(t *testing.T) {
	t.Parallel()
	t.Run("guesttest", func(t *testing.T) {
		world := guesttest.New(t)
		tellFarmStory(t, func(version string) { world.Deploy("farm", farms[version]) }, func(group, method string) string {
			result, _ := world.Call(group, method, ``)
			return result
		}, func(check func() error) {
			if err := check(); err != nil {
				t.Error(err)
			}
		})
	})
	t.Run("cluster", func(t *testing.T) {
		c := localtest.Up(t, "near-0")
		tellFarmStory(t, func(version string) {
			c.Must("deploy", localtest.Root()+"/e2e/testdata/farm/"+version, "--name", "farm")
		}, func(group, method string) string {
			if r := c.Insist(c.Names()[0], group, method, ``); r.Failure() == nil {
				return string(r.Body)
			}
			return ""
		}, func(check func() error) { localtest.Eventually(t, check) })
	})
}
