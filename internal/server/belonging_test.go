package server

import (
	"os"
	"path/filepath"
	"testing"
)

func TestAStoreStaysInItsCluster(t *testing.T) {
	c := newCluster(t)
	c.add(c.e1, "team", 1)
	forgetCredentials := func() {
		if err := os.Remove(filepath.Join(c.e1.cfg.DataDir, "credentials.json")); err != nil {
			t.Fatal(err)
		}
	}
	secrets, stranger := must(NewSecrets()), newBox(t, "r1")
	if err := Found(stranger.cfg, secrets); err != nil {
		t.Fatal(err)
	}
	stranger.start().awaitReady()
	c.e1.stop()
	home := c.e1.cfg
	forgetCredentials()
	c.e1.cfg.Seeds, c.e1.cfg.JoinToken = append(c.e1.cfg.Seeds[:0:0], stranger.cfg.Self), secrets.EdgeJoinToken
	c.e1.cfg.Seeds[0].Address = stranger.cfg.PeerListen
	c.e1.refuses("belongs to another cluster")
	stranger.wantFirstStore()

	forgetCredentials()
	c.e1.cfg = home
	c.add(c.e1.start().awaitReady(), "team", 2)
	c.e1.wantFirstStore()

	// As an earlier release left it, the store is taken only with the credentials that it had.
	c.e1.stop()
	c.e1.plant(clusterKey, nil)
	c.add(c.e1.start().awaitReady(), "team", 3)
	c.e1.stop()
	c.e1.plant(clusterKey, nil)
	forgetCredentials()
	c.e1.refuses("may belong to another cluster")
}

func TestAClusterThatIsFoundedFromTheSameSecretsIsAnother(t *testing.T) {
	c := newCluster(t)
	c.add(c.e1, "team", 1)
	c.e1.stop()
	again := newBox(t, "r1")
	must(0, Found(again.cfg, c.Secrets))
	again.start().awaitReady()
	keys := func(b *box) *keyring {
		k, _, err := loadKeyring(&folder{dir: b.cfg.DataDir})
		return must(k, err)
	}
	edge := must(keys(c.e1).Identity().Holder())
	if old, fresh := keys(c.r1).Admits(edge), keys(again).Admits(edge); old != nil || fresh == nil {
		t.Errorf("the edge's own cluster says %v to it, and the other %v", old, fresh)
	}

	must(0, os.Remove(filepath.Join(c.e1.cfg.DataDir, "credentials.json")))
	c.e1.cfg.Seeds = append(c.e1.cfg.Seeds[:0:0], again.cfg.Self)
	c.e1.cfg.Seeds[0].Address = again.cfg.PeerListen
	c.e1.refuses("belongs to another cluster")
	again.wantFirstStore()
}
