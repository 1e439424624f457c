package server

import (
	"errors"
	"os"
)

const wentBackNote = "This folder was put back to an earlier state. The node deletes this file once its peers have vouched for it.\n" +
	"If most of a group's folders went back, they don't. To accept the loss of writes, delete this file in each, and restart those nodes.\n" +
	"A node that is out and wasn't put back must then return empty, or they give up their disks.\n"

// AcceptLoss lets a stopped node's folder be served though it was put back.
func AcceptLoss(dataDir string) error { return os.RemoveAll((&folder{dir: dataDir}).wentBack()) }

// WentBack is part of env.OldDiskNote.
func (l *life) WentBack() bool {
	_, err := os.Stat(l.folder.wentBack())
	return err == nil
}

// SetWentBack is part of env.OldDiskNote.
func (l *life) SetWentBack(wentBack bool) {
	var err error
	if wentBack {
		err = writePrivate(l.folder.wentBack(), []byte(wentBackNote))
	} else {
		err = os.Remove(l.folder.wentBack())
	}
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		l.cfg.Log.Error("can't note whether the folder went back", "cause", err)
	}
}
