package operate

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"tagalong/client"
	"tagalong/internal/call"
)

// A Question stops a restore before it turns anything back. It names the groups whose fate the operator has yet to decide.
type Question struct {
	// Linked are groups of functions that the backup lacks, which messages link, or may link, to its own.
	Linked []call.Group `json:"linked_groups,omitempty"`
	// Ended are the backup's groups that are gone, and have a life span or owe messages.
	Ended []call.Group `json:"ended_groups,omitempty"`
	Owed  []Debt       `json:"lost_messages,omitempty"`
}

func (q *Question) Error() string {
	text := "nothing was changed, since the restore needs your word"
	if len(q.Linked) > 0 {
		text += fmt.Sprintf("\n%d groups of functions that the backup lacks have had messages with its groups, or may have:%s\n", len(q.Linked), firstOf(q.Linked)) +
			"Give --linked empty to empty them, or --linked keep to leave them as they are: an item that a message has moved is then on both sides, or on neither."
	}
	if len(q.Ended) > 0 {
		text += fmt.Sprintf("\n%d of the backup's groups have ended or been deleted since, and may be erased players':%s\n", len(q.Ended), firstOf(q.Ended))
		if len(q.Owed) > 0 {
			text += fmt.Sprintf("The restore would undo messages that only they can send again, such as from %q to %q.\n", q.Owed[0].From, q.Owed[0].To)
		}
		text += "Give --overwrite --revive to bring them back, or --skip-ended to restore the rest and lose what they held at the backup."
	}
	return text
}

func firstOf(groups []call.Group) string {
	const most = 20
	var list strings.Builder
	for _, g := range groups[:min(len(groups), most)] {
		fmt.Fprintf(&list, "\n  %q", g)
	}
	if len(groups) > most {
		list.WriteString("\n  and more: --json names them all")
	}
	return list.String()
}

// askOperator is for while the functions are still open.
func (r *restore) askOperator(ctx context.Context) error { return r.ask(ctx, r.look(), reprieve) }

// askAgain is for when no more messages can run, and no more groups end. A group that it can't read has failed.
func (r *restore) askAgain(ctx context.Context) error { return r.ask(ctx, r, call.MaxHold) }

// ask puts all its questions at once. The asker notes the failures.
func (r *restore) ask(ctx context.Context, asker *restore, hold time.Duration) (err error) {
	q := new(Question)
	if q.Linked, err = r.findLinked(ctx, asker); err != nil {
		return err
	}
	if q.Ended, q.Owed, err = r.findUnrevived(ctx, asker, hold); err != nil || len(q.Linked)+len(q.Ended) == 0 {
		return err
	}
	return q
}

// findLinked gives the living groups that --linked must decide on. The asker notes the failures.
func (r *restore) findLinked(ctx context.Context, asker *restore) ([]call.Group, error) {
	if !r.Overwrite || r.Linked != "" {
		return nil, nil
	}
	functions, err := r.Functions(ctx)
	if err != nil || !slices.ContainsFunc(functions, func(d client.Deployment) bool { return !r.hasFunction(d.Name) }) {
		return nil, err
	}
	groups, err := r.allGroups(ctx)
	if err != nil || !slices.ContainsFunc(groups, func(g call.Group) bool { return !r.ours(g) }) {
		return nil, err
	}
	links, err := asker.readLinks(ctx, groups)
	if err != nil {
		return nil, err
	}
	rings, inDoubt := links.trace(asker.has)
	found := map[call.Group]bool{}
	for _, g := range append(slices.Concat(rings...), inDoubt...) {
		found[g] = true
	}
	linked := slices.DeleteFunc(groups, func(g call.Group) bool { return !found[g] })
	slices.SortFunc(linked, byName)
	return linked, nil
}
