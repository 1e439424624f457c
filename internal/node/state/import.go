package state

import (
	"errors"
	"strings"

	"tagalong/internal/call"
	"tagalong/internal/wire"
)

// An import is atomic, however many writes it takes. Its parts are first staged among the group's keys, while calls go on.
// The last part sets Header.Importing. From then on no call sees the keys, and whichever node owns the group
// clears the old ones and installs the parts, a write at a time.

// stagedLast is how many milliseconds parts wait for the next. Their entry hands them on one after another.
const stagedLast = 10 * 60_000

type importProgress struct {
	Span      // of the last part staged
	Exact     bool
	ClearFrom string // the old keys below it are gone
	Until     int64  // when the parts are given up, unless the last has come
	Dealings  uint64 // see NoteDealings. Zero before version.Fourth
}

func (p *importProgress) Code(c *wire.Coder) {
	p.Span.Code(c)
	wire.Flags(c, &p.Exact)
	if wire.String(c, &p.ClearFrom); wire.More(c, p.Until != 0) {
		wire.Int(c, &p.Until)
	}
	if wire.More(c, p.Dealings != 0) {
		wire.Fixed64(c, &p.Dealings)
	}
}

// Import takes an archive's next part. With the last, the archive replaces the group's values and timers, as written by
// the given version of the function. Header.Importing then says whether Install has work left. No history of the cluster has passed the time leap.
func (d *Draft) Import(part *Archive, functionVersion uint64, now, leap int64) error {
	var progress importProgress
	if load(d, importKey, &progress); part.From == "" {
		d.dropStaged()
		progress.Dealings = 0
	} else if !part.follows(progress.Span) {
		return errors.New("the archive's parts are out of order, or another import of the group has begun")
	}
	d.set(stagedKeys+part.From, wire.Encode(part))
	d.unschedule(progress.Until, importKey)
	dealings := progress.Dealings
	progress = importProgress{Span: part.Span, Exact: part.Exact}
	if part.Next != "" {
		progress.Until, progress.Dealings = now+stagedLast, dealings
		d.schedule(progress.Until, importKey)
	}
	if d.set(importKey, wire.Encode(&progress)); part.Next != "" {
		return nil
	}
	d.CutStreams("an import has since replaced the group")
	h, r := &d.Header, &d.Header.Requests
	h.Importing, h.FunctionVersion, h.Unwritten = true, functionVersion, false
	// The group went on counting after it was saved, perhaps in a cluster that is gone, but never as fast as the clock.
	h.Epoch, h.Version = max(h.Epoch+call.EpochLeap, part.Epoch, epochAt(leap))+1, max(h.Version, part.Version, versionAt(leap))+1
	r.Horizon, r.MintedHorizon = max(r.Horizon, part.Horizon), max(r.MintedHorizon, part.Horizon)
	d.Descend(part.Lineage)
	d.importLife(part)
	d.Cause.Method = ImportMethod
	d.install(progress, now)
	return nil
}

// counted is an epoch or a version that no group reaches but by a leap.
const counted = 1 << 40

func epochAt(now int64) uint64   { return uint64(max(now, 0)) }
func versionAt(now int64) uint64 { return epochAt(now) * 1000 }

// Leap takes the version past all that an earlier group of its name can have had, as an import does, unless it has leapt before.
func (d *Draft) Leap(now int64) {
	if d.Header.Version < counted && versionAt(now) >= counted {
		d.Header.Version, d.Leapt = versionAt(now), versionAt(now)
	}
}

// giveUpImport drops parts whose time is up.
func (d *Draft) giveUpImport(now int64) {
	var progress importProgress
	if load(d, importKey, &progress); progress.Until != 0 && progress.Until <= now {
		d.dropStaged()
		d.delete(importKey)
	}
}

// dropStaged deletes what an import that was broken off has left.
func (d *Draft) dropStaged() {
	var staged []string
	d.Scan(stagedKeys, after(stagedKeys), func(key, _ []byte) bool {
		staged = append(staged, string(key))
		return true
	})
	for _, key := range staged {
		d.delete(key)
	}
}

// Install does one write's worth of an import, or of doubtMessages, and ends Header.Importing after the last.
func (d *Draft) Install(group Group, now int64) {
	d.Cause.Method = ImportMethod
	var progress importProgress
	if load(d, importKey, &progress) && progress.Next == "" {
		d.install(progress, now)
	} else {
		from, _ := d.Get(doubtKey)
		d.doubtFrom(group, string(from), now)
	}
}

func (d *Draft) install(progress importProgress, now int64) {
	if progress.ClearFrom = d.clear(progress.ClearFrom, progress.Exact); progress.ClearFrom == EndOfKeys && !d.installPart(now) {
		if _, d.Header.Importing = d.Get(doubtKey); d.Header.Importing {
			d.Header.recheck(now)
		}
		d.delete(importKey)
		d.recountMail(now)
		return
	}
	d.set(importKey, wire.Encode(&progress))
	d.Header.recheck(now)
}

// clear deletes some of the keys that an archive replaces, and gives the one to go on from.
func (d *Draft) clear(from string, exact bool) (next string) {
	end := endOfExport
	if exact {
		end = EndOfKeys
	}
	var old []string
	next, room := EndOfKeys, partRoom{}
	scanArchived(d, from, end, func(key, _ []byte) bool {
		if !room.take(len(key)) {
			next = string(key)
			return false
		}
		old = append(old, string(key))
		return true
	})
	for _, key := range old {
		switch k := kindOf(key); {
		case key >= namedKeys:
			d.unrecord(RequestID(key))
		case k.outlastsImport && !exact:
		case k.prefix == dueKeys && strings.HasPrefix(key[len(dueKeys)+8:], tombstoneKeys): // stamps stay
		case k.prefix == seatKeys:
			d.SetSeated(key[len(seatKeys):], false)
		case k.sized:
			d.remove(key)
		default:
			d.delete(key)
		}
	}
	return next
}

// installPart applies the first staged part, and reports whether there are more.
func (d *Draft) installPart(now int64) (more bool) {
	for _, part := range loadAll[Archive](d, stagedKeys, 1) {
		for _, ch := range part.Keys {
			kindOf(ch.Key).install(d, &part, ch, now)
		}
		d.delete(stagedKeys + part.From)
		more = part.Next != ""
	}
	return more
}

// adopt takes a request's record from an archive. The run that it describes was another group's, so the import stands in for it.
func (d *Draft) adopt(id RequestID, value []byte) {
	if own, known := d.Recorded(id); known && (id.Minted() || own.Version >= LastImport(d)) {
		return
	} else if known { // or it would count as undone
		d.unrecord(id)
	}
	var record Record
	wire.MustDecode(value, &record)
	record.Node, record.Epoch, record.Version = d.Header.Position.Ballot.Owner, d.Header.Epoch, d.Header.Version
	d.Record(id, record)
}

// unrecord lets a request whose effects are being undone run again. Only nodes repeat the IDs that they mint, the import's among them.
func (d *Draft) unrecord(id RequestID) {
	if !id.Minted() {
		d.Header.Requests.Count--
		d.delete(string(id))
	}
}
