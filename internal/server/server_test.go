package server

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"tagalong/client"
	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/server/pki"
	"tagalong/internal/server/transport"
	"tagalong/samples"
)

func hasCode(err error, code call.Code) bool {
	failure, ok := errors.AsType[*call.Error](err)
	return ok && failure.Code == code
}

func TestAClusterFormsFromTokensAndOutlivesARestart(t *testing.T) {
	c := newCluster(t)
	c.add(c.e1, "team", 1)
	for _, b := range c.boxes() {
		b.stop()
		b.cfg.JoinToken = ""
	}
	for _, b := range c.boxes() {
		b.start()
	}
	c.add(c.e1, "team", 2)

	authorityKey := base64.StdEncoding.EncodeToString(c.Authority.Key)
	c.e1.stop()
	_ = filepath.Walk(c.e1.cfg.DataDir, func(path string, info fs.FileInfo, err error) error {
		if err != nil || info.Mode().Perm()&0o077 != 0 {
			t.Errorf("%s is not private: %v", path, err)
		}
		content, _ := os.ReadFile(path)
		for _, secret := range []string{c.AdminToken, c.EdgeJoinToken, c.RegionalJoinToken, authorityKey} {
			if bytes.Contains(content, []byte(secret)) {
				t.Errorf("an edge's %s holds a secret", path)
			}
		}
		return nil
	})
}

func TestJoiningIsRefusedWithTheCause(t *testing.T) {
	c := newCluster(t)
	try := func(name, cause string, edit func(*Config)) {
		t.Helper()
		b := c.joiner(name)
		edit(&b.cfg)
		b.refuses(cause)
		if _, err := os.Stat(filepath.Join(b.cfg.DataDir, "credentials.json")); err == nil {
			t.Errorf("%s got credentials", name)
		}
	}
	try("e2", "a seed and a join token", func(cfg *Config) { cfg.JoinToken = "" })
	try("e2", "not a whole join token", func(cfg *Config) { cfg.JoinToken = c.AdminToken })
	try("e2", "token is wrong", func(cfg *Config) { cfg.JoinToken = pki.NewToken(pki.EdgeJoin, c.Authority.Root) })
	try("e2", "another cluster", func(cfg *Config) { cfg.JoinToken = must(NewSecrets()).EdgeJoinToken })
	try("r4", "needs the one for regional-join", func(cfg *Config) { cfg.JoinToken = c.EdgeJoinToken })
	try("r4", "token is wrong", func(cfg *Config) { cfg.JoinToken = strings.Replace(c.EdgeJoinToken, "edge", "regional", 1) })
	try("e2", "clashes", func(cfg *Config) { cfg.Self.Name = "r2" })

	pasted := c.joiner("e2")
	pasted.cfg.JoinToken = "\ufeff" + c.EdgeJoinToken + "\r\n"
	pasted.cfg.Seeds = append(pasted.cfg.Seeds, member.Profile{Address: freeAddress()})
	c.add(pasted.start().awaitReady(), "team", 1)
}

func TestBadSettingsAreRefusedWithTheCause(t *testing.T) {
	t.Parallel()
	secrets, first := must(NewSecrets()), newBox(t, "r1")
	if err := Found(first.cfg, secrets); err != nil {
		t.Fatal(err)
	}
	try := func(cause string, edit func(*Config)) {
		t.Helper()
		b := newBox(t, "r1")
		b.cfg.DataDir = first.cfg.DataDir
		edit(&b.cfg)
		b.refuses(cause)
	}
	taken := must(net.Listen("tcp", "127.0.0.1:0"))
	defer func() { _ = taken.Close() }()
	for _, address := range []string{":0", "0.0.0.0:0", "[::]:0"} {
		try("or --plain-http", func(cfg *Config) { cfg.ClientListen = address })
	}
	try(taken.Addr().String()+" is already in use", func(cfg *Config) { cfg.ClientListen = taken.Addr().String() })
	try(`belongs to the regional "r1"`, func(cfg *Config) { cfg.Self.Name = "r2" })
	try("too little", func(cfg *Config) { cfg.Self.MemoryMiB = 8 })
	try("nowhere", func(cfg *Config) { cfg.Placement = "nowhere" })
	try("HOST:PORT", func(cfg *Config) { cfg.Seeds = []member.Profile{{Address: "r2"}} })
	if err := Enroll(first.cfg, must(NewSecrets())); err == nil || !strings.Contains(err.Error(), "another cluster") {
		t.Errorf("enrolling in a second cluster gave %v", err)
	}
	first.start().awaitReady()
	try("in use by another node", func(*Config) {})
	first.stop()

	if err := os.RemoveAll(filepath.Join(first.cfg.DataDir, "store")); err != nil {
		t.Fatal(err)
	}
	if err := Found(first.cfg, secrets); !errors.Is(err, ErrFounded) {
		t.Errorf("founding again after the loss of the store gave %v", err)
	}
	try("give the node a seed", func(*Config) {})
}

func TestADamagedOrOldStoreIsSetAsideAndTheNodeRejoins(t *testing.T) {
	c := newCluster(t)
	c.add(c.r2, "team", 1)
	store := filepath.Join(c.r2.cfg.DataDir, "store")
	c.r2.stop()
	old := filepath.Join(t.TempDir(), "old")
	if err := os.CopyFS(old, os.DirFS(store)); err != nil {
		t.Fatal(err)
	}
	c.add(c.r2.start().awaitReady(), "team", 2)
	c.r2.stop()
	if err := errors.Join(os.RemoveAll(store), os.Rename(old, store)); err != nil {
		t.Fatal(err)
	}
	c.r2.start().awaitLog("no longer counts this store")
	c.add(c.r2, "team", 3)

	c.e1.stop()
	for _, path := range must(filepath.Glob(filepath.Join(c.e1.cfg.DataDir, "store", "MANIFEST-*"))) {
		if err := os.Remove(path); err != nil {
			t.Fatal(err)
		}
	}
	c.e1.start().awaitLog("the store is damaged")
	c.add(c.e1.awaitReady(), "team", 4)
}

func TestAModuleOfManyBlobsReachesANodeThatLacksIt(t *testing.T) {
	c := newCluster(t)
	padding := make([]byte, 2<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(padding)
	section := append([]byte("\x03pad"), padding...)
	module := slices.Concat(samples.Module(), binary.AppendUvarint([]byte{0}, uint64(len(section))), section)
	admin := c.e1.admin(c.AdminToken)
	if _, err := admin.Deploy(t.Context(), "tally", module[:1000], "score"); !hasCode(err, call.BadRequest) {
		t.Errorf("a broken module gave %v", err)
	}
	deployed := must(admin.Deploy(t.Context(), "tally", module, "score"))

	late := c.joiner("e2")
	late.cfg.CacheDir = ""
	admin = late.start().awaitReady().admin(c.AdminToken)
	if _, err := admin.Call(t.Context(), client.Request{Function: "tally", Group: "g", Method: "add", Argument: []byte(`{"n":1}`), Timeout: call.MaxTimeout}); err != nil {
		t.Error(err)
	}
	if !bytes.Equal(must(admin.Module(t.Context(), deployed.Code.Module)), module) {
		t.Error("the module came back changed")
	}
	if _, err := admin.Module(t.Context(), strings.Repeat("0", 64)); !hasCode(err, call.NotFound) {
		t.Errorf("an unknown module gave %v", err)
	}
}

func (c *cluster) awaitAdminToken(old string) {
	c.t.Helper()
	for _, b := range c.boxes() {
		stale, fresh := b.admin(old), b.admin(c.AdminToken)
		eventually(c.t, func() error {
			if _, err := stale.Members(c.t.Context()); !hasCode(err, call.Unauthenticated) {
				return fmt.Errorf("%s: the old token gave %v", b.cfg.Self.Name, err)
			}
			_, err := fresh.Members(c.t.Context())
			return err
		})
	}
}

func TestTokensRotate(t *testing.T) {
	c := newCluster(t)
	old := c.AdminToken
	c.r3.stop()
	c.AdminToken = must(c.e1.admin(old).Rotate(t.Context(), "admin"))
	c.r3.start()
	c.awaitAdminToken(old)

	outdated := c.joiner("e2")
	c.EdgeJoinToken = must(c.r1.admin(c.AdminToken).Rotate(t.Context(), "edge-join"))
	outdated.refuses("rotated")
	c.add(c.joiner("e2").start().awaitReady(), "team", 1)

	old = c.AdminToken
	c.r2.stop()
	c.AdminToken = must(ResetAdminToken(c.r2.cfg.DataDir))
	c.r2.start()
	c.awaitAdminToken(old)
}

func TestRotatingCertificatesEndsTheOldOnes(t *testing.T) {
	c := newCluster(t)
	c.add(c.e1, "team", 1)
	path := filepath.Join(c.e1.cfg.DataDir, "credentials.json")
	copied := must(os.ReadFile(path))
	must(c.e1.admin(c.AdminToken).Rotate(t.Context(), "certificates"))
	c.add(c.e1, "team", 2)
	c.e1.stop()
	c.add(c.e1.start().awaitReady(), "team", 3)

	c.e1.stop()
	if err := os.WriteFile(path, copied, 0o600); err != nil {
		t.Fatal(err)
	}
	c.e1.start()
	c.r1.awaitLog("ended by a rotation")
}

func TestANodeThatMissedARotationJoinsAgainWithItsToken(t *testing.T) {
	c := newCluster(t)
	path := filepath.Join(c.e1.cfg.DataDir, "credentials.json")
	copied := must(os.ReadFile(path))
	must(c.r1.admin(c.AdminToken).Rotate(t.Context(), "certificates"))
	c.e1.stop()
	must(0, os.WriteFile(path, copied, 0o600))
	c.e1.start().awaitLog("has joined again")
	c.add(c.e1.awaitReady(), "team", 1)
	c.e1.wantFirstStore()
}

func TestANodeThatMissesARotationWhileItRunsJoinsAgain(t *testing.T) {
	c := newCluster(t)
	path := filepath.Join(t.TempDir(), "switchboard")
	must(0, transport.CreateSwitchboard(path, []string{"r1", "r2", "r3", "e1"}))
	links := must(transport.OpenSwitchboard(path))
	c.e1.stop()
	c.e1.cfg.Conditions.Switchboard = path
	c.add(c.e1.start().awaitReady(), "team", 1)
	time.Sleep(joinTimeout + time.Second) // past its first look
	must(0, links.Partition([][]string{{"e1"}}, false))
	admin := c.r1.admin(c.AdminToken)
	eventually(t, func() error { return admin.SetStanding(t.Context(), "e1", member.Removed) })
	must(admin.Rotate(t.Context(), "certificates"))
	must(0, admin.SetStanding(t.Context(), "e1", member.Active))
	must(0, links.Partition(nil, false))
	c.e1.awaitLog("has joined again")
	c.add(c.e1, "team", 2)
}

func TestARevokedEdgeIsLockedOut(t *testing.T) {
	c := newCluster(t)
	c.add(c.e1, "team", 1)
	admin := c.r2.admin(c.AdminToken)
	if err := admin.Revoke(t.Context(), "r3"); !hasCode(err, call.Conflict) {
		t.Errorf("revoking a regional gave %v", err)
	}
	if err := admin.Revoke(t.Context(), "e1"); err != nil {
		t.Fatal(err)
	}
	c.r1.awaitLog("was revoked")
	c.add(c.r2, "team", 2)
	add := client.Request{Function: "score", Group: "team", Method: "add", Argument: []byte(`{"n":1}`), Timeout: time.Second}
	if reply, err := c.e1.admin(c.AdminToken).Call(t.Context(), add); err == nil {
		t.Errorf("a write through the revoked edge gave %s", reply.Result)
	}
	c.joiner("e1").refuses("was revoked")
}
