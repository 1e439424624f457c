package server

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
)

func TestAResetByRootLeavesTheCredentialsToTheirOwner(t *testing.T) {
	const service = 12345
	b := newBox(t, "r1")
	must(0, Enroll(b.cfg, must(NewSecrets())))
	path := filepath.Join(b.cfg.DataDir, "credentials.json")
	if err := os.Chown(path, service, service); err != nil {
		t.Skip("this needs root: ", err)
	}
	must(ResetAdminToken(b.cfg.DataDir))
	if owner := must(os.Stat(path)).Sys().(*syscall.Stat_t); owner.Uid != service || owner.Gid != service {
		t.Errorf("the credentials belong to %d:%d", owner.Uid, owner.Gid)
	}
}
