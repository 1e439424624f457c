package operate

import (
	"encoding/json"
	"errors"
	"io"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/service"
)

var errOldDirectory = errors.New("most replicas of a part of the directory are in none of the stores, so a group may be missing unnamed, or back though it was deleted")

// Stopped is what the stores of a cluster that can't start hold.
type Stopped interface {
	Deployments() []function.Deployment
	Module(hash string) ([]byte, error)
	Setting(name string) []byte
	Bans(now time.Time) (asJSON []byte, _ error)
	DirectoryIsWhole() bool
	// Groups gives each one's archive, or its remains, or neither. With any of those it may have a flaw.
	Groups(now time.Time, visit func(g call.Group, archive []byte, deleted bool, flaw error) error) error
}

// Rescue writes a backup of that.
func Rescue(w io.Writer, stopped Stopped) (Summary, error) {
	m, flawed := manifest{Format: backupFormat, Functions: stopped.Deployments()}, failures{}
	summary := Summary{Began: time.Now(), Functions: len(Latest(m.Functions)), Rescued: true}
	if !stopped.DirectoryIsWhole() {
		for _, f := range Latest(m.Functions) {
			flawed.add(call.Group{Function: f.Name, Name: everyOther}, errOldDirectory)
		}
	}
	_ = json.Unmarshal(stopped.Setting(service.PlayersSetting), &m.Players) // there may be none
	m.Config = function.ReadConfig(stopped.Setting(function.ConfigSetting))
	bans, err := stopped.Bans(summary.Began)
	if err := errors.Join(err, json.Unmarshal(bans, &m.Bans)); err != nil {
		return summary, err
	}
	archive, err := newArchiveWriter(w)
	if err != nil {
		return summary, err
	}
	if err := archive.putCatalog(m, stopped.Module, &summary); err != nil {
		return summary, err
	}
	err = stopped.Groups(summary.Began, func(g call.Group, state []byte, deleted bool, flaw error) error {
		if flaw != nil {
			flawed.add(g, flaw)
		}
		switch {
		case state == nil:
			return nil
		case deleted:
			return archive.putGroup(deletedPrefix, g, state)
		}
		summary.Groups, summary.Bytes = summary.Groups+1, summary.Bytes+int64(len(state))
		return archive.putGroup(groupsPrefix, g, state)
	})
	if err != nil {
		return summary, err
	}
	summary.Ended, summary.Failed = time.Now(), flawed.list()
	return summary, errors.Join(archive.putJSON(summaryEntry, summary), archive.close())
}
