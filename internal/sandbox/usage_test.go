package sandbox

import (
	"testing"

	"tagalong/internal/function"
)

func TestOnlyAScanWithNoLimitGrowsWithItsGroup(t *testing.T) {
	t.Parallel()
	r := newRig(t, Config{})
	module := r.load(build(t, backend+"presence"))
	deployed := function.Deployment{Name: "presence", Code: function.Code{Module: module, Export: "presence"}, Manifest: r.modules[module].image.Functions["presence"]}
	r.SetDeployed([]function.Deployment{deployed})
	cost := func(name string, size int) *method {
		c := studioCall{target: "presence." + name, argument: `{"lat":52.5225,"lon":13.4025,"limit":500}`, key: "player/", value: storedPosition}
		c.store(r, size)
		c.run(r, module)
		return r.methods[methodName{"presence", name}]
	}
	if cost("around", 1000).Grows() || cost("nearby", 1000).Grows() || cost("everyone", 20).Grows() {
		t.Error("a ranked read, a scan with a limit or a short one is said to grow")
	}
	everyone := cost("everyone", 1000)
	if !everyone.Grows() || everyone.MostScanned != 1000 {
		t.Errorf("a scan of 1000 keys cost %+v", everyone.Cost)
	}
	deployed.Code.Export = "mended"
	if r.SetDeployed([]function.Deployment{deployed}); everyone.Grows() {
		t.Error("new code is blamed for the old")
	}
}
