package catalog

import (
	"cmp"
	"fmt"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/env"
	"tagalong/internal/member"
	"tagalong/internal/node/directory"
	"tagalong/internal/node/frames"
	"tagalong/internal/node/keyspace"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/route"
	"tagalong/internal/version"
	"tagalong/internal/wire"
)

// identity ties a disk to a node. The root gives each new disk the node's next incarnation, which retires the last one's voters.
type identity struct {
	format      version.Cluster
	name        string
	diskID      uint64
	incarnation uint32
}

func (id *identity) Code(c *wire.Coder) {
	wire.Uint(c, &id.format)
	wire.String(c, &id.name)
	wire.Fixed64(c, &id.diskID)
	wire.Uint(c, &id.incarnation)
}

type membership struct {
	identity     identity
	rootVersion  version.Cluster // as the copy has it
	barred       string
	objection    string // see Held
	restartKnown bool   // the root has recorded this run
	telling      bool
	tellAt       time.Duration
	rumours      rumours
}

// CheckFormat refuses a disk that a release can't read. It comes first, since a later one may have changed any other record.
func CheckFormat(disk env.Reader, release version.Range) error {
	var id identity
	if stored, ok := disk.Get(keyspace.Identity.Start()); ok && (wire.Decode(stored, &id) != nil || id.format == 0 || id.format > release.Latest) {
		return fmt.Errorf("the data has format %d, and this release reads formats 1 to %d: start the node with the release that last ran it", id.format, release.Latest)
	}
	return nil
}

func (k *Catalog) openIdentity() error {
	frames.Handle(k.Links.Inbox, k.onWhereabouts)
	stored, ok := k.Disk.Get(keyspace.Identity.Start())
	if !ok {
		k.identity = identity{k.self.Versions.Oldest, k.self.Name, k.Rand.Uint64() | 1, 0}
		k.setIncarnation(0)
		return nil
	}
	wire.MustDecode(stored, &k.identity)
	if k.identity.name != k.self.Name {
		return fmt.Errorf("the data belongs to node %q, not %q", k.identity.name, k.self.Name)
	}
	// An earlier release would overlook what this one adds, so it must refuse the disk from now on.
	if k.Guard.Incarnation, k.Links.Version = k.identity.incarnation, k.identity.format; k.identity.format < k.self.Versions.Oldest {
		k.identity.format = k.self.Versions.Oldest
		k.saveIdentity()
	}
	return nil
}

// Found makes this disk the cluster's first member, ahead of the root that will record it.
func (k *Catalog) Found() {
	k.identity.format = k.self.Versions.Latest
	k.setIncarnation(1)
}

func (k *Catalog) setIncarnation(incarnation uint32) {
	k.identity.incarnation, k.Guard.Incarnation = incarnation, incarnation
	k.saveIdentity()
}

func (k *Catalog) saveIdentity() {
	k.Links.Version = k.identity.format
	k.Disk.Set(keyspace.Identity.Start(), wire.Encode(&k.identity))
	k.Dirty()
}

func (k *Catalog) checkMembership() {
	switch m := k.members[k.Self]; {
	case m == nil || m.Name != k.self.Name:
	case k.Guard.Incarnation == 0 && m.DiskID == k.identity.diskID:
		k.setIncarnation(m.Incarnation)
	case k.Guard.Incarnation > 0 && m.Incarnation > k.Guard.Incarnation:
		k.Guard.OnOldDisk("the cluster has retired this node's disk")
	}
}

// JoinedDisk gives the disk's ID, or zero if it has never joined.
func (k *Catalog) JoinedDisk() uint64 {
	if k.identity.incarnation == 0 {
		return 0
	}
	return k.identity.diskID
}

// Joined reports whether the root has recorded this node as it is now.
func (k *Catalog) Joined() bool {
	m := k.members[k.Self]
	return m != nil && m.DiskID == k.identity.diskID && m.Profile == k.self
}

// tickMembership has the root record the node, and then its restart. The peers that the disk remembers get the first word.
func (k *Catalog) tickMembership() {
	if !mutant.On("only news shows that a disk is retired") {
		k.checkMembership() // an earlier run may have stored that news, and been killed before it could act
	}
	k.tickWhereabouts()
	switch {
	case k.telling || k.Now() < k.tellAt || !k.Links.Started():
	case !k.Joined():
		k.join()
	case k.versionUnrecorded():
		k.tellRoot(raiseVersionMethod, raiseRequest{To: k.Version()}, "can't record the cluster's version yet")
	case !k.RestartPublished():
		if k.Guard.Introduced() || k.Guard.Canvassed() {
			k.tellRoot(settingMethod, k.restartSetting(), "can't publish the restart yet")
		}
	case k.Title != nil:
		k.Title.Hold()
	}
}

func (k *Catalog) join() {
	holder, join := cmp.Or(k.members[k.Self], &member.Member{}), Join{Profile: k.self, DiskID: k.identity.diskID}
	if k.Guard.Incarnation == 0 {
		join.Replaces = holder.Incarnation
	}
	tell := func() { k.tellRoot(joinMethod, joinRequest{Join: join}, "can't join the cluster yet") }
	if join.Replaces != 0 && holder.DiskID != 0 && !mutant.On("a new disk takes its name unasked") {
		unjudged := tell
		tell = func() { k.askToReplace(join, unjudged) }
	}
	if k.telling = true; k.Title == nil {
		tell()
		return
	}
	k.Title.Claim(*holder, k.identity.diskID, tell)
}

// askToReplace has the root's owner retire the node's last disk. One regional does that for all, so that they don't overtake each other.
// If it runs the fifth release it can't, and the node joins as it would under that.
func (k *Catalog) askToReplace(join Join, unjudged func()) {
	answered := func(objection string) {
		if objection != "" && k.objection == "" {
			k.Log.Error("this node's store is empty, and it waits: " + objection)
		}
		k.objection, k.telling, k.tellAt = objection, false, k.Now()+time.Second/2
	}
	k.Refresh(func(err *call.Error) {
		if err != nil || k.Joined() {
			answered("")
			return
		}
		k.Claim(k.Links.Name(k.readFrom), join, func(objection string, unable bool) {
			if unable && k.Version() < version.Fourth {
				unjudged()
			} else {
				answered(objection)
			}
		})
	})
}

// Held says why the node may not take the place of its last disk, if that has been refused.
func (k *Catalog) Held() string {
	if k.Guard.Incarnation > 0 {
		return ""
	}
	return k.objection
}

// tellRoot makes a change that is harmless to repeat. The copy then shows whether it must be made again.
func (k *Catalog) tellRoot(method string, request any, warning string) {
	k.telling = true
	k.send(&route.Call{Group: directory.Root, Method: method, Argument: toJSON(request)}, route.Options{}, func(a *route.Answer) {
		if a.Err != nil {
			k.Log.Warn(warning, "cause", a.Err.Detail)
			k.tellAt = k.Now() + time.Second/2
		}
		k.Refresh(func(unread *call.Error) {
			if k.telling = false; unread != nil && unread.Code == call.Overloaded { // so many others are asking too
				k.tellAt = k.Now() + time.Second + time.Duration(k.Rand.Int64N(int64(3*time.Second)))
			}
		})
	})
}
