package cli

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/google/uuid"
	"github.com/spf13/cobra"

	"tagalong/client"
	"tagalong/internal/call"
	"tagalong/internal/tools/local"
	"tagalong/internal/tools/operate"
)

func init() { register(callCommand) }

func callCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "call FUNCTION/GROUP METHOD [ARGUMENT]",
		GroupID: groupDevelop,
		Short:   "Call a method, and print its result",
		Long: `Call a method, and print its result. The first call creates the group.

ARGUMENT is {} if left out, and standard input if "-". A call that meets a fault is repeated under the same request ID.`,
		Example: `  tagalong call inventory/alice grant '{"item":"lantern","n":1}'
  tagalong call inventory/alice list --entry n-e07 --json`,
		Args: operands(2, 3),
	}
	t, asJSON, flags := targetFlags(cmd), jsonFlag(cmd), cmd.Flags()
	t.asPlayer = true
	entry := flags.String("entry", "", "send the call to this `node` of the local cluster")
	id := flags.String("id", "", "the request `ID`; a repeat returns the first result (default: a new one)")
	session := flags.String("session", "", "the session `token` of an earlier reply")
	timeout := flags.Duration("timeout", call.DefaultTimeout, "how long each attempt may take")
	aboveZero(cmd, "timeout")
	cmd.MarkFlagsMutuallyExclusive("entry", "url")
	cobra.CheckErr(cmd.RegisterFlagCompletionFunc("entry", t.completeNodes))
	cmd.PreRunE = func(*cobra.Command, []string) error { return t.enterAt(*entry) }
	cmd.RunE = t.onGroup(func(cmd *cobra.Command, cluster *operate.Cluster, g call.Group, rest []string) (err error) {
		req := client.Request{Function: g.Function, Group: g.Name, Method: rest[0], Timeout: *timeout, ID: cmp.Or(*id, uuid.Must(uuid.NewV7()).String())}
		if req.Argument, err = readArgument(cmd, rest[1:]); err != nil {
			return err
		}
		maybeApplied := false
		reply, err := operate.Get(cmd.Context(), cluster, func(a *client.Admin) (client.Reply, error) {
			send := a.Call
			if *id == "" && !maybeApplied {
				send = a.CallFresh
			}
			reply, err := send(cmd.Context(), req, *session)
			if failure, ok := errors.AsType[*client.Error](err); ok && failure.MaybeApplied {
				maybeApplied = true
			}
			return reply, err
		})
		if failure, ok := errors.AsType[*client.Error](err); ok { // it may quote a player, whose lines must not pass for the command's
			failure.Detail = strings.ReplaceAll(failure.Detail, "\n", "\n  ")
		}
		switch {
		case err != nil && maybeApplied:
			return fmt.Errorf("%w\nThe call may have been applied. Repeating it with --id %s is safe", err, req.ID)
		case err != nil:
			return err
		case *asJSON:
			return printJSON(cmd, describeReply(reply))
		}
		result := strings.TrimSuffix(string(reply.Result), "\n")
		if onTerminal(cmd) { // a program gets the bytes as they are
			result = inert(strings.ToValidUTF8(result, "\ufffd"))
		}
		printf(cmd, "%s\n", result)
		if reply.Saved == call.SavedLocal {
			cmd.PrintErrf("Only %s holds this write so far. Repeat it with --id %s to make sure of it.\n", reply.Node, req.ID)
		}
		return nil
	})
	return cmd
}

// enterAt narrows the target to one node of the local cluster, if one is named.
func (t *target) enterAt(name string) error {
	if name == "" {
		return nil
	}
	cluster, err := local.Open(t.dir)
	if err != nil {
		return err
	}
	node, err := cluster.Node(name)
	t.url, t.token, t.tls = node.URL, cmp.Or(t.token, cluster.Token), cluster.TLS()
	return err
}

func readArgument(cmd *cobra.Command, operand []string) ([]byte, error) {
	switch {
	case len(operand) == 0:
		return []byte("{}"), nil
	case operand[0] == "-":
		return io.ReadAll(io.LimitReader(cmd.InOrStdin(), call.MaxArgumentBytes+1)) // enough to be refused
	}
	return []byte(operand[0]), nil
}

func describeReply(r client.Reply) any {
	described := struct {
		Result          json.RawMessage `json:"result,omitempty"`
		ResultBase64    []byte          `json:"result_base64,omitempty"` // if it isn't JSON
		ID              string          `json:"id"`
		Node            string          `json:"node"`
		Epoch           uint64          `json:"epoch,omitempty"`
		Version         uint64          `json:"version,omitempty"`
		FunctionVersion uint64          `json:"function_version,omitempty"`
		Saved           string          `json:"saved,omitempty"`
		Session         string          `json:"session"`
	}{r.Result, nil, r.ID, r.Node, r.Epoch, r.Version, r.FunctionVersion, map[call.Saved]string{call.SavedYes: "yes", call.SavedLocal: "local"}[r.Saved], r.Session}
	if !json.Valid(r.Result) {
		described.Result, described.ResultBase64 = nil, r.Result
	}
	return described
}
