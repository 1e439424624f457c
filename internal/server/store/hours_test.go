package store

import (
	"encoding/binary"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"tagalong/internal/env"
)

// BenchmarkHours plays hours of the game's writes in a minute or two. It reports what the store writes besides its log, and how its size goes.
//
//	go test ./internal/server/store -run '^$' -bench Hours/edge -benchtime 1x -v
func BenchmarkHours(b *testing.B) {
	for _, p := range []play{
		{name: "edge", memoryMiB: 248, voters: 67_000, writes: 1000, syncs: 315, lasts: 4 * time.Hour},
		{name: "regional", memoryMiB: 2040, voters: 1_500_000, writes: 7500, syncs: 130, lasts: 30 * time.Minute},
	} {
		b.Run(p.name, p.run)
	}
}

// play is a node's load. A fifth of its voters are in use, and their request records are forgotten after ten minutes.
type play struct {
	name                             string
	memoryMiB, voters, writes, syncs int // the last two each second
	lasts                            time.Duration

	*Store
	random  *rand.ChaCha8
	records [][]time.Duration // by voter
	posted  chan func()
}

func (p *play) open(b *testing.B) {
	p.random, p.records, p.posted = rand.NewChaCha8([32]byte{}), make([][]time.Duration, p.voters/5), make(chan func(), 16)
	var err error
	p.Store, err = Open(Options{
		Dir: b.TempDir(), MemoryBytes: int64(p.memoryMiB) << 20, Post: func(f func()) { p.posted <- f },
		Fail: func(err error) { panic(err) }, Log: slog.New(slog.DiscardHandler),
	})
	if err != nil {
		b.Fatal(err)
	}
	b.Cleanup(func() { _ = p.Close() })
}

// BenchmarkBulk fills an edge's store with 10,000 groups of 200 values, as seeding or a restore does.
func BenchmarkBulk(b *testing.B) {
	p := play{memoryMiB: 248, voters: 10_000}
	p.open(b)
	before := p.spent(b)
	for voter := range p.voters {
		for item := range time.Duration(200) {
			p.Set(p.key(voter, 'a', item), append(p.noise(40), make([]byte, 100)...))
		}
		if p.Set(p.voterKey(voter), p.noise(140)); voter%10 == 0 {
			p.EndTurn()
			p.settle()
		}
	}
	b.Log(p.spent(b).since(before, 1))
}

func (p play) run(b *testing.B) {
	p.open(b)
	before := p.spent(b)
	for voter := range p.voters {
		p.Set(p.key(voter, 'a', 1), p.noise(1700))
		if p.Set(p.voterKey(voter), p.noise(140)); voter%100 == 0 {
			p.EndTurn()
			p.settle()
		}
	}
	seeded := p.spent(b)
	b.Logf("seeded: %s", seeded.since(before, 1))

	var scanning time.Duration
	last, period := seeded, p.lasts/8
	for now := time.Second; now <= p.lasts; now += time.Second {
		for i := range p.writes {
			p.write(int(p.random.Uint64()%uint64(len(p.records))), now+time.Duration(i)*time.Microsecond)
		}
		p.syncSecond()
		scanning += p.scanSome()
		if now%period == 0 {
			spent := p.spent(b)
			b.Logf("%8v: %s", now, spent.since(last, period.Seconds()))
			last = spent
		}
	}
	b.ReportMetric(float64(scanning.Microseconds())/p.lasts.Seconds(), "µs/scan")
	b.ReportMetric((last.written-seeded.written)/p.lasts.Seconds(), "MB-written/s")
	b.ReportMetric((last.cpu-seeded.cpu)/p.lasts.Seconds()/float64(p.writes)*1e6, "µs/write")
}

func (p *play) write(user int, now time.Duration) {
	const keep = 10 * time.Minute
	voter, records := 5*user, p.records[user]
	if len(records) > 0 && now-records[0] > keep+keep/8 {
		for len(records) > 0 && now-records[0] > keep {
			p.Delete(p.key(voter, 'u', records[0]))
			records = records[1:]
		}
	}
	p.records[user] = append(records, now)
	p.Set(p.key(voter, 'u', now), append(p.noise(12), "player-000000 {}"...))
	p.Set(p.key(voter, 'a', 0), p.noise(8))
	p.Set(p.voterKey(voter), append(p.noise(40), make([]byte, 100)...))
}

// scanSome reads a few whole voters, as moves do, and gives the mean time.
func (p *play) scanSome() time.Duration {
	const scans = 10
	began := time.Now()
	for range scans {
		voter := 5 * int(p.random.Uint64()%uint64(len(p.records)))
		p.Scan(p.key(voter, 'a', 0), p.key(voter, 'v', 0), func(_, _ []byte) bool { return true })
	}
	return time.Since(began) / scans
}

// syncSecond logs a second's writes as one record, and has the log fill as if each sync had padded its own.
func (p *play) syncSecond() {
	p.Sync(func() {})
	p.EndTurn()
	p.settle()
	p.log.offset += int64(p.syncs) * blockBytes * 3 / 4
}

// settle waits for all that would have been over, had time passed.
func (p *play) settle() {
	for p.writing {
		(<-p.posted)()
	}
	if p.retired == nil {
		return
	}
	p.endRetirement(true)
	p.files.hurried.Store(true)
	for m := p.db.Metrics(); m.Compact.NumInProgress+m.Flush.NumInProgress > 0; m = p.db.Metrics() {
		time.Sleep(time.Millisecond)
	}
}

func (p *play) key(voter int, kind byte, at time.Duration) []byte {
	key := append(binary.BigEndian.AppendUint64([]byte{env.SlotSpace}, uint64(voter)), kind)
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(key, uint64(at)), uint64(at)*0x9e3779b97f4a7c15)
}

func (p *play) voterKey(voter int) []byte { return fmt.Appendf(nil, "ginventory/p%d/5f3a9c", voter) }

func (p *play) noise(size int) []byte {
	noise := make([]byte, size)
	_, _ = p.random.Read(noise)
	return noise
}

type spent struct {
	written, stored, cpu float64
	levels               string
}

func (p *play) spent(b *testing.B) spent {
	self, err := procfs.Self()
	if err != nil {
		b.Skip(err)
	}
	stat, _ := self.Stat()
	m := p.db.Metrics()
	s := spent{written: float64(m.WAL.BytesWritten) / 1e6, stored: float64(m.DiskSpaceUsage()) / 1e6, cpu: stat.CPUTime()}
	for i, level := range m.Levels {
		s.written += float64(level.TableBytesIngested+level.TableBytesFlushed+level.TableBytesCompacted) / 1e6
		if level.TablesSize > 0 {
			s.levels += fmt.Sprintf(" L%d %d/%dMB", i, level.TablesCount, level.TablesSize/1e6)
		}
	}
	return s
}

func (s spent) since(before spent, seconds float64) string {
	return fmt.Sprintf("%.2f MB written, %.1f ms of CPU; %.0f MB stored:%s", (s.written-before.written)/seconds, (s.cpu-before.cpu)/seconds*1e3, s.stored, s.levels)
}

func TestLimitsGrowWithMemoryAndKeepToIt(t *testing.T) {
	var last limits
	for memory := int64(8 << 20); memory < 64<<30; memory *= 2 {
		l := limitsFor(memory)
		if l.pebble < memory/4 || l.pebble+int64(4*l.layer+l.cache) > memory || l.log < int64(l.layer) {
			t.Errorf("%d bytes are shared out as %+v", memory, l)
		}
		if memory >= 512<<20 && memory <= 1<<30 && (l.layer <= last.layer || l.log <= last.log || l.baseLevel <= last.baseLevel || l.openFiles <= last.openFiles) {
			t.Errorf("%d bytes give %+v, and half as many %+v", memory, l, last)
		}
		last = l
	}
}
