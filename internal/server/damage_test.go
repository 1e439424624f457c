package server

import (
	"encoding/hex"
	"errors"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"tagalong/internal/node/core"
	"tagalong/internal/node/keyspace"
	"tagalong/internal/server/store"
	"tagalong/internal/tools/localtest/damage"
	"tagalong/internal/wire"
)

// plant puts a record in a stopped box's store. With no value, it takes it out.
func (b *box) plant(key, value []byte) {
	s := must(store.Open(store.Options{
		Dir: filepath.Join(b.cfg.DataDir, "store"), MemoryBytes: 4 << 20, Post: func(func()) {}, Fail: func(err error) { panic(err) }, Log: slog.Default(),
	}))
	if s.Set(key, value); value == nil {
		s.Delete(key)
	}
	if err := s.Close(); err != nil {
		b.t.Fatal(err)
	}
}

func TestARecordThatCannotBeReadStopsTheNodeWithTheCause(t *testing.T) {
	c := newCluster(t)
	const cause = "holds data that this release can't read"
	c.e1.stop()
	pending := keyspace.Effect.Key("write")
	c.e1.plant(pending, []byte{0xff}) // is read at the start
	c.e1.refuses(cause)
	c.e1.plant(pending, nil)

	c.e1.plant(keyspace.Release.Numbered(1, "score/team"), []byte{0xff}) // is read in a turn
	c.e1.refuses(cause)
	c.e1.wantFirstStore()
}

func TestEveryHarmToTheCredentialsIsNoticed(t *testing.T) {
	t.Parallel()
	b := newBox(t, "r1")
	if err := Enroll(b.cfg, must(NewSecrets())); err != nil {
		t.Fatal(err)
	}
	f := &folder{dir: b.cfg.DataDir}
	sound := must(os.ReadFile(f.credentials()))
	harms := damage.All(sound, 20)[1:] // without them, a node joins again
	for at := range sound {
		harms = append(harms, damage.Flip(at))
	}
	for _, harm := range harms {
		if err := os.WriteFile(f.credentials(), harm.To(sound), 0o600); err != nil {
			t.Fatal(err)
		}
		if _, _, err := loadKeyring(f); !errors.Is(err, errDamagedCredentials) {
			t.Errorf("%s: %v", harm.Name, err)
		}
	}
}

func TestABadBlockCostsNoStore(t *testing.T) {
	c := newCluster(t)
	c.add(c.e1, "team", 1)
	c.e1.stop()
	// Keys of the group's, too large for the log and too random to compress.
	dir, ballast := filepath.Join(c.e1.cfg.DataDir, "store"), make([]byte, 2<<20)
	s := must(store.Open(store.Options{Dir: dir, MemoryBytes: 4 << 20, Post: func(func()) {}, Fail: func(err error) { panic(err) }, Log: slog.Default()}))
	var voter core.Voter
	record, _ := s.Get(keyspace.Voter.Key("score/team"))
	wire.MustDecode(record, &voter)
	_, _ = rand.NewChaCha8([32]byte{}).Read(ballast)
	for value := range slices.Chunk(ballast, 4096) {
		s.Set(keyspace.Data.Numbered(uint64(voter.Slot), "a"+hex.EncodeToString(value[:8])), value)
	}
	s.EndTurn()
	must(0, s.Close())
	tables := must(filepath.Glob(filepath.Join(dir, "*.sst")))
	largest := slices.MaxFunc(tables, func(a, b string) int { return int(must(os.Stat(a)).Size() - must(os.Stat(b)).Size()) })
	must(0, damage.Flip(len(ballast)/2).ToFile(largest))

	c.e1.start().awaitLog("cut bad blocks out of the store")
	c.e1.awaitLog("will be copied again\"")
	c.add(c.e1, "team", 2)
	c.e1.wantFirstStore()
}
