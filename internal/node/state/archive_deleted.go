package state

import (
	"slices"

	"tagalong/internal/call"
	"tagalong/internal/wire"
)

// Doubt readies a group's backup for receivers that have been deleted since, and counts the messages that it keeps as unsure.
// Those may have run there, and the restore may or may not undo what they led to.
func (a *Archive) Doubt(group call.Group, gone map[call.Group]Receipts, now int64) (unsure int) {
	d := NewDraft(Header{}, archived(a.Keys))
	for to, messages := range a.waiting() {
		ch, _ := channelTo(d, to)
		reach := gone[to.Public()].reach(GroupOf(group))
		if reach <= ch.Used {
			continue
		}
		for _, l := range messages {
			d.delete(l.key(outboxKeys))
			d.delete(l.key(failedKeys))
			d.keepUnsure(l, now)
		}
		unsure += len(messages)
		used := max(reach, ch.Through)
		d.set(sentKeys+string(to), wire.Encode(&channel{Sent: max(ch.Sent, used), Used: used}))
	}
	if unsure > 0 {
		a.Keys = d.allKeys()
	}
	return unsure
}

// Owes names the receivers that lose messages if they go back to the archive's time, while its group stays deleted with these remains.
// Those are the messages that waited then, and those that it sent later.
func (a *Archive) Owes(remains *Archive) []call.Group {
	then, last := a.Info().Mail, remains.Info().Mail
	owed := a.Receivers()
	waited := len(owed)
	for peer, counts := range last {
		if counts.Delivered > then[peer].Delivered && !slices.Contains(owed[:waited], peer) {
			owed = append(owed, peer)
		}
	}
	highest := ledgerOf(archived(a.Keys)).floor()
	for _, counts := range then {
		highest = max(highest, counts.Sent)
	}
	if ledgerOf(archived(remains.Keys)).Floor > highest {
		owed = append(owed, call.Group{Function: "*", Name: "*"}) // receivers that it has forgotten
	}
	return slices.DeleteFunc(owed, func(peer call.Group) bool { return last[peer].Untaken })
}
