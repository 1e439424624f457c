package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"tagalong/client"
	"tagalong/internal/call"
	"tagalong/internal/tools/operate"
)

func init() { register(failedCommand, retryCommand, discardCommand) }

// keptBy is a failed message or timer, and the group that keeps it.
type keptBy struct {
	call.Group
	client.Failed
}

func failedCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "failed [FUNCTION[/GROUP]]", GroupID: groupOperate, Short: "List the messages, timers and causal writes that have failed", Args: operands(0, 1),
		Long: "List the messages and timers that have failed, by the group that sent or set them, and the causal writes that a migration fails on.\n" +
			"They are kept, and tried again with backoff and after each deploy. --json shows them whole.\n" +
			"A causal write that couldn't be merged is listed too, and waits until you retry or discard it.",
	}
	asJSON := jsonFlag(cmd)
	cmd.RunE = targetFlags(cmd).run(func(cmd *cobra.Command, cluster *operate.Cluster, args []string) error {
		all := []keptBy{}
		unlisted := eachFailing(cmd.Context(), cluster, args, func(g call.Group) error {
			failed, err := failedOf(cmd.Context(), cluster, g)
			for _, f := range failed {
				all = append(all, keptBy{g, f})
			}
			return err
		})
		switch {
		case *asJSON:
			return errors.Join(printJSON(cmd, map[string]any{"failed": all}), unlisted)
		case len(all) > 0:
			return errors.Join(printFailed(cmd, all), unlisted)
		case unlisted == nil:
			printf(cmd, "No message or timer has failed, and no write is kept.\n")
		}
		return unlisted
	})
	return cmd
}

func printFailed(cmd *cobra.Command, all []keptBy) error {
	rows := [][]any{{"GROUP", "ID", "WHAT", "METHOD", "ARGUMENT", "SINCE", "ATTEMPTS", "CAUSE"}}
	for _, f := range all {
		what, argument := "message to "+f.To.String(), f.Argument
		switch f.Kind {
		case "request":
			what = "request to " + f.To.Name
		case "timer":
			what = "timer " + f.Timer
		case "write":
			what, argument = "write at "+f.Site, cmp.Or(f.Changes, argument)
		case "writes":
			what = "a site's writes of earlier code"
		}
		if f.ArgumentBase64 != nil {
			argument = fmt.Sprintf("(%d bytes)", len(f.ArgumentBase64))
		}
		cause, _, _ := strings.Cut(f.Cause, "\n")
		rows = append(rows, []any{f.Group, f.ID, what, f.Method, fmt.Sprintf("%.60s", argument), f.Since.Local().Format(time.DateTime), f.Attempts, fmt.Sprintf("%.200s", cause)})
	}
	return printTable(cmd, rows)
}

func retryCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "retry [FUNCTION[/GROUP [ID...]]]", GroupID: groupOperate, Short: "Try failed messages and timers again now",
		Long: "Try failed messages and timers again now: all of them, or those of a function or a group, or those with the IDs.\n" +
			"With a message go the other failed ones to its receiver, in order. One that may have run before a restore goes only by its ID.\n" +
			"A kept causal write goes only by its ID, or with --writes. It runs afresh, on the group as it is now.\n" +
			"`tagalong failed` shows those that fail again.",
	}
	asJSON, writes := jsonFlag(cmd), cmd.Flags().Bool("writes", false, "retry all the kept causal writes, in their order, and nothing else")
	cmd.RunE = targetFlags(cmd).run(func(cmd *cobra.Command, cluster *operate.Cluster, args []string) error {
		ctx, ids, total := cmd.Context(), args[min(1, len(args)):], 0
		if len(ids) > 0 && !strings.Contains(args[0], "/") {
			return usageError(cmd, errors.New("IDs must follow a FUNCTION/GROUP"))
		}
		if len(ids) > 0 && *writes {
			return usageError(cmd, errors.New("give either IDs or --writes"))
		}
		err := eachFailing(ctx, cluster, args, func(g call.Group) error {
			if *writes {
				return retryWrites(ctx, cluster, g, &total)
			}
			n, err := operate.Get(ctx, cluster, func(a *client.Admin) (int, error) { return a.RetryFailed(ctx, g.Function, g.Name, ids...) })
			total += n
			return err
		})
		if *asJSON {
			return errors.Join(printJSON(cmd, map[string]any{"retried": total}), err)
		}
		if err == nil || total > 0 {
			printf(cmd, "Trying %d again.\n", total)
		}
		return err
	})
	return cmd
}

// retryWrites retries all that a group keeps of causal writes, and adds their number to a total.
func retryWrites(ctx context.Context, cluster *operate.Cluster, g call.Group, total *int) error {
	const atOnce = 25 // each is a commit of its own
	failed, err := failedOf(ctx, cluster, g)
	if err != nil {
		return err
	}
	var all []string
	for _, f := range failed {
		if f.Kind == "write" {
			all = append(all, f.ID)
		}
	}
	for ids := range slices.Chunk(all, atOnce) {
		n, err := operate.Get(ctx, cluster, func(a *client.Admin) (int, error) { return a.RetryFailed(ctx, g.Function, g.Name, ids...) })
		if *total += n; err != nil && client.CodeOf(err) != client.NotFound { // or they have run by now
			return err
		}
	}
	return nil
}

func discardCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "discard FUNCTION[/GROUP] --all | FUNCTION/GROUP ID...", GroupID: groupOperate, Short: "Give up failed messages and timers for good",
		Long: "Give up failed messages, timers and kept causal writes for good, and print each: it will never run. A repeating timer is cancelled.",
	}
	asJSON, all := jsonFlag(cmd), cmd.Flags().Bool("all", false, "discard all that the function or the group keeps")
	cmd.RunE = targetFlags(cmd).run(func(cmd *cobra.Command, cluster *operate.Cluster, args []string) error {
		if len(args) == 0 || *all == (len(args) > 1) || !*all && !strings.Contains(args[0], "/") {
			return usageError(cmd, errors.New("give a FUNCTION/GROUP and IDs from `tagalong failed`, or a FUNCTION[/GROUP] and --all"))
		}
		gone := []keptBy{}
		err := eachFailing(cmd.Context(), cluster, args, func(g call.Group) error {
			return discard(cmd.Context(), cluster, g, args[1:], func(f client.Failed) { gone = append(gone, keptBy{g, f}) })
		})
		if *asJSON {
			return errors.Join(printJSON(cmd, map[string]any{"discarded": gone}), err)
		}
		if len(gone) > 0 {
			err = errors.Join(printFailed(cmd, gone), err)
		}
		printf(cmd, "Discarded %d.\n", len(gone))
		return err
	})
	return cmd
}

// discard drops what a group keeps under the IDs, or all. It changes nothing if one of them is unknown.
func discard(ctx context.Context, cluster *operate.Cluster, g call.Group, ids []string, gone func(client.Failed)) error {
	const atOnce = 200
	failed, err := failedOf(ctx, cluster, g)
	if err != nil {
		return err
	}
	byID, all := map[string]client.Failed{}, len(ids) == 0
	for _, f := range failed {
		if byID[f.ID] = f; all {
			ids = append(ids, f.ID)
		}
	}
	if i := slices.IndexFunc(ids, func(id string) bool { return byID[id].ID == "" }); i >= 0 {
		return fmt.Errorf("it has no failed message, timer or write %q", ids[i])
	}
	var ran []string
	for left := range slices.Chunk(ids, atOnce) {
		for len(left) > 0 {
			// Once only: a repeat couldn't tell what the first had discarded from what has run.
			discarded, err := operate.GetOnce(ctx, cluster, func(a *client.Admin) ([]string, error) { return a.DiscardFailed(ctx, g.Function, g.Name, left...) })
			if client.CodeOf(err) == client.NotFound {
				ran = append(ran, left...)
				break
			} else if err != nil {
				return err
			}
			for _, id := range discarded {
				gone(byID[id])
			}
			left = slices.DeleteFunc(left, func(id string) bool { return slices.Contains(discarded, id) })
		}
	}
	if len(ran) > 0 && !all {
		return fmt.Errorf("too late to discard %s", strings.Join(ran, ", "))
	}
	return nil
}

// eachFailing visits the group that the first operand names, or else the groups, of its function or of all, that keep
// failed work. One that fails doesn't stop the others.
func eachFailing(ctx context.Context, cluster *operate.Cluster, args []string, visit func(call.Group) error) error {
	var only call.Group
	var errs []error
	try := func(g call.Group) {
		if err := visit(g); err != nil {
			errs = append(errs, fmt.Errorf("%s: %w", printable(g.String()), err))
		}
	}
	if len(args) > 0 {
		var isGroup bool
		if only, isGroup = parseGroup(args[0]); only.Function == "" || isGroup && only.Name == "" {
			return fmt.Errorf("%q is not FUNCTION or FUNCTION/GROUP, as in inventory/alice", args[0])
		} else if isGroup {
			try(only)
			return errors.Join(errs...)
		}
		functions, err := cluster.Functions(ctx)
		if err != nil {
			return err
		}
		if !slices.ContainsFunc(functions, func(d client.Deployment) bool { return d.Name == only.Function }) {
			return fmt.Errorf("there is no function %q", only.Function)
		}
	}
	var silent []string
	for cursor, more := "", true; more; {
		page, err := cluster.FailingGroups(ctx, cursor)
		for _, g := range page.Groups {
			if only.Function == "" || g.Function == only.Function {
				try(g.Group)
			}
		}
		errs, silent, cursor, more = append(errs, err), append(silent, page.Silent...), page.Next, page.Next != ""
	}
	if len(silent) > 0 {
		errs = append(errs, fmt.Errorf("groups may be missing, since these nodes gave no answer: %s", strings.Join(slices.Compact(slices.Sorted(slices.Values(silent))), ", ")))
	}
	return errors.Join(errs...)
}

func failedOf(ctx context.Context, cluster *operate.Cluster, g call.Group) (all []client.Failed, err error) {
	for cursor, more := "", true; more && err == nil; {
		err = cluster.Do(ctx, func(a *client.Admin) error {
			page, next, err := a.Failed(ctx, g.Function, g.Name, cursor)
			if err == nil {
				all, cursor, more = append(all, page...), next, next != ""
			}
			return err
		})
	}
	return all, err
}
