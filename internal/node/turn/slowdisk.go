package turn

import "time"

// A disk is slow once so many syncs in a row have each taken longer than several calls may, and until as many have been quick.
const (
	slowSync, quickSync = 100 * time.Millisecond, 30 * time.Millisecond
	syncsToJudge        = 4
)

type slowDisk struct {
	takes    time.Duration // zero unless it is slow
	contrary int           // syncs in a row
}

func (d *slowDisk) note(took time.Duration) {
	slow := d.takes > 0
	if d.contrary++; slow && took > quickSync || !slow && took < slowSync {
		d.contrary = 0
	}
	switch {
	case d.contrary == syncsToJudge && slow:
		*d = slowDisk{}
	case d.contrary == syncsToJudge, slow && took > quickSync:
		*d = slowDisk{takes: took}
	}
}

// SlowSync is how long a sync takes while the disk is slow, and otherwise zero. It knows long before SyncTime does.
func (t *Turns) SlowSync() time.Duration { return t.slowDisk.takes }
