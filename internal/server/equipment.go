package server

import (
	"context"
	"sync/atomic"
	"syscall"
	"time"

	"tagalong/internal/member"
	"tagalong/internal/openfiles"
	"tagalong/internal/sandbox"
	"tagalong/internal/service"
)

const measureSpaceEvery = 5 * time.Second

// volume is the room on the data folder's disk, as last measured: the question may hang with the disk.
type volume struct{ bytes, free atomic.Int64 }

// short is true when the store's next compaction, or the next module, may not fit.
func (v *volume) short() bool { return v.free.Load() < min(v.bytes.Load()/10, 256<<20) }

// measureSpace has the cache give way to the store.
func (p *process) measureSpace() {
	var stat syscall.Statfs_t
	if syscall.Statfs(p.folder.dir, &stat) != nil {
		return
	}
	block := int64(stat.Bsize) //nolint:unconvert // not on macOS
	p.volume.free.Store(int64(stat.Bavail) * block)
	if p.volume.bytes.Store(int64(stat.Blocks) * block); p.volume.short() {
		sandbox.PruneCache(p.cfg.CacheDir)
	}
}

// watchSpace measures once before it returns, and so before the store opens.
func (p *process) watchSpace(ctx context.Context) (stop func()) {
	ctx, stop = context.WithCancel(ctx)
	p.measureSpace()
	go func() {
		for sleep(ctx, measureSpaceEvery) {
			p.measureSpace()
		}
	}()
	return stop
}

// ShortOfSpace has an edge give groups away, and take no more.
func (l *life) ShortOfSpace() bool { return l.volume.short() }

// expectPeers keeps files for them. Any node may dial a regional, but only its neighbours dial an edge.
func (l *life) expectPeers() {
	if l.cfg.Self.Kind == member.Regional {
		openfiles.ExpectPeers(len(l.node.Members()))
	}
}

// Equipment implements api.Host.
func (l *life) Equipment() service.Equipment {
	files := openfiles.Shares()
	e := service.Equipment{DiskBytes: l.volume.bytes.Load(), DiskFreeBytes: l.volume.free.Load(), FileLimit: files.Limit, ClientFiles: files.Clients}
	if h := l.cfg.https; h != nil {
		first := h.firstToEnd.Load()
		if e.CertificateExpires, e.CertificateFault = first.NotAfter, h.fault(l.cfg.Self.URL, l.cfg.date()); first.IsCA && !first.Equal(h.current.Load().Leaf) {
			e.CertificateIssuer = first.Subject.String()
		}
	}
	return e
}
