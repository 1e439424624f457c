package server

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"regexp"
	"time"

	"golang.org/x/sys/unix"

	"tagalong/internal/node/rollback"
)

// To accept that folders went back is to begin another history. A node that still has the old one would expose them, and they would give up
// their disks. So the operator stamps each folder with one new word, and only nodes with the same stamp connect. A joiner takes its seed's.

const wentBackNote = "This folder was put back to an earlier state. The node deletes this file once its peers have vouched for it.\n" +
	"If most of a group's folders went back, they don't. To accept the loss of writes, see `tagalong accept-loss --help`.\n"

var stampForm = regexp.MustCompile(`^[A-Za-z0-9._:-]{1,64}$`)

// AcceptLoss lets a stopped node's folder be served though it was put back, beside those with the same stamp.
// The lost writes must all have come before now.
func AcceptLoss(stamp, dataDir string, now time.Time) error {
	if !stampForm.MatchString(stamp) {
		return fmt.Errorf("a stamp is up to 64 letters, digits, dots, colons, dashes and underscores, and %.80q is not", stamp)
	}
	if _, err := os.Stat((&folder{dir: dataDir}).credentials()); errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%s is not a node's folder: it has no credentials", dataDir)
	}
	f, err := lockFolder(dataDir)
	if err != nil {
		return err
	}
	defer f.unlock()
	keys, holder, err := loadKeyring(f)
	if err != nil {
		return err
	}
	if own := keys.get(); own.Stamp == stamp && own.WentBack {
		return fmt.Errorf("%s has had the stamp %q since an earlier loss: choose a new one, and give it to every folder", dataDir, stamp)
	} else if own.Stamp != stamp && rollback.Confusable(own.Stamp, stamp) {
		return fmt.Errorf("by a rare chance, groups can't tell %q from the earlier stamp %q: choose another, and give it to every folder", stamp, own.Stamp)
	}
	// The watermark would only show again that the folder went back.
	if err := errors.Join(dropWatermark(f.dir, holder.Name), os.RemoveAll(f.wentBack())); err != nil {
		return err
	}
	keys.change(func(c *credentials) { c.Stamp, c.StampedAt, c.WentBack = stamp, now.UnixMilli(), false })
	return errors.Join(keys.save(), ownAs(f.credentials(), f.dir), ownAs(f.lock.Name(), f.dir))
}

// StampOf gives that of a node's folder, or none if it can't be read.
func StampOf(dataDir string) string {
	var c credentials
	if text, err := os.ReadFile((&folder{dir: dataDir}).credentials()); err != nil || json.Unmarshal(text, &c) != nil {
		return ""
	}
	return c.Stamp
}

// ownAs gives a file the owner of its folder, since an operator's command may run as root.
func ownAs(path, dir string) error {
	var stat unix.Stat_t
	if os.Geteuid() != 0 || unix.Stat(dir, &stat) != nil {
		return nil
	}
	return os.Chown(path, int(stat.Uid), int(stat.Gid))
}

// WentBack is part of env.OldDiskNote. An earlier release left only the file.
func (l *life) WentBack() bool {
	_, err := os.Stat(l.folder.wentBack())
	return err == nil || l.keys.get().WentBack
}

// SetWentBack is part of env.OldDiskNote.
func (l *life) SetWentBack(wentBack bool) {
	l.keys.change(func(c *credentials) { c.WentBack = wentBack })
	err := errors.Join(l.keys.save(), os.RemoveAll(l.folder.wentBack()))
	if wentBack && err == nil {
		err = writePrivate(l.folder.wentBack(), []byte(wentBackNote))
	}
	if err != nil {
		l.cfg.Log.Error("can't note whether the folder went back", "cause", err)
	}
}

// Stamp is part of env.OldDiskNote.
func (l *life) Stamp() string { return l.keys.get().Stamp }

// StampedAt is part of env.OldDiskNote.
func (l *life) StampedAt() int64 { return l.keys.get().StampedAt }
