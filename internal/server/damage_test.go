package server

import (
	"encoding/hex"
	"errors"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"tagalong/internal/env"
	"tagalong/internal/node/core"
	"tagalong/internal/node/keyspace"
	"tagalong/internal/server/store"
	"tagalong/internal/tools/localtest/damage"
	"tagalong/internal/wire"
)

// plant puts a record in a stopped box's store. With no value, it takes it out.
func (b *box) plant(key, value []byte) {
	b.editStore(func(s *store.Store) {
		if s.Set(key, value); value == nil {
			s.Delete(key)
		}
	})
}

func (b *box) editStore(edit func(*store.Store)) {
	s := must(store.Open(store.Options{
		Dir: filepath.Join(b.cfg.DataDir, "store"), MemoryBytes: 4 << 20, Post: func(func()) {}, Fail: func(err error) { panic(err) }, Log: slog.Default(),
	}))
	edit(s)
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

const ballastBytes = 2 << 20

// addBallast gives a group keys that are too large for the log, and too random to compress.
func addBallast(s *store.Store, slot uint64) {
	ballast := make([]byte, ballastBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(ballast)
	for value := range slices.Chunk(ballast, 4096) {
		s.Set(keyspace.Data.Numbered(slot, "a"+hex.EncodeToString(value[:8])), value)
	}
	s.EndTurn()
}

func (b *box) tables() []string {
	return must(filepath.Glob(filepath.Join(b.cfg.DataDir, "store", "*.sst")))
}

func TestABadBlockAmongTheRecordsCostsNoStore(t *testing.T) {
	c := newCluster(t)
	c.add(c.e1, "team", 1)
	c.e1.stop()
	c.e1.editStore(func(s *store.Store) { addBallast(s, 1<<40) }) // which drives all that the node has into tables
	for _, table := range c.e1.tables() {
		must(0, damage.Flip(100).ToFile(table))
	}
	c.e1.start().awaitReady()
	c.add(c.e1, "team", 2)
	c.e1.wantFirstStore()
	if log := c.e1.log.String(); !strings.Contains(log, "rebuilt bad blocks") || strings.Contains(log, "copied again") {
		t.Error("the blocks were not rebuilt")
	}
}

func TestBadBlocksInAReplicaThatParityCannotRebuildCostNoStore(t *testing.T) {
	c := newCluster(t)
	c.add(c.e1, "team", 1)
	c.e1.stop()
	c.e1.editStore(func(s *store.Store) {
		var voter core.Voter
		record, _ := s.Get(keyspace.Voter.Key("score/team"))
		wire.MustDecode(record, &voter)
		addBallast(s, uint64(voter.Slot))
	})
	largest := slices.MaxFunc(c.e1.tables(), func(a, b string) int { return int(must(os.Stat(a)).Size() - must(os.Stat(b)).Size()) })
	must(0, damage.Zero(ballastBytes/2, ballastBytes/2+100_000).ToFile(largest))

	c.e1.start().awaitLog("cut bad blocks out of the store")
	c.e1.awaitLog("will be copied again\"")
	c.add(c.e1, "team", 2)
	c.e1.wantFirstStore()
}

func TestARescueReadsAStoreWithBadBlocks(t *testing.T) {
	c := newCluster(t)
	c.add(c.e1, "team", 1)
	c.e1.stop()
	c.e1.editStore(func(s *store.Store) { addBallast(s, 1<<40) })
	largest := slices.MaxFunc(c.e1.tables(), func(a, b string) int { return int(must(os.Stat(a)).Size() - must(os.Stat(b)).Size()) })
	for _, harm := range []func(){
		func() { // which parity rebuilds
			for _, table := range c.e1.tables() {
				must(0, damage.Flip(100).ToFile(table))
			}
		},
		func() { must(0, damage.Zero(ballastBytes/2, ballastBytes/2+100_000).ToFile(largest)) }, // which must be cut out
	} {
		undamaged := filepath.Join(t.TempDir(), "store")
		dir := filepath.Join(c.e1.cfg.DataDir, "store")
		must(0, os.CopyFS(undamaged, os.DirFS(dir)))
		harm()
		found := false
		err := readCopy(dir, func(disk env.Reader) {
			disk.Scan(keyspace.Data.Start(), keyspace.Data.End(), func(_, _ []byte) bool { return true })
			_, found = disk.Get(keyspace.Voter.Key("score/team"))
		})
		if err != nil || !found {
			t.Errorf("the group was found: %v; %v", found, err)
		}
		must(0, os.RemoveAll(dir))
		must(0, os.Rename(undamaged, dir))
	}
}
