package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/spf13/cobra"

	"tagalong/client"
	"tagalong/internal/server"
	"tagalong/internal/tools/operate"
	"tagalong/internal/tools/project"
)

func init() { register(deployCommand) }

func deployCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "deploy DIR|FILE.wasm",
		GroupID: groupDevelop,
		Short:   "Build a function or a module of several, and ship it",
		Long: `Build a function, and make it the next version under its folder's name. Calls go on meanwhile. Unchanged code makes no
new version. If the module defines several functions, and none has the folder's name, each is shipped under its own:
all go live at once, or none does.

With --share only that share of players gets the new code. See "tagalong rollout".`,
		Args: operands(1, 1),
	}
	asJSON, all := jsonFlag(cmd), allFlag(cmd)
	name := cmd.Flags().String("name", "", "ship one function, under this `name` and not the folder's")
	export := cmd.Flags().String("export", "", "ship only this `function` of a module that holds several")
	share := percentage(1)
	cmd.Flags().Var(&share, "share", "stage it for this share of the players, such as 1%")
	cmd.MarkFlagsMutuallyExclusive("all", "name")
	cmd.MarkFlagsMutuallyExclusive("all", "export")
	cmd.RunE = targetFlags(cmd).run(func(cmd *cobra.Command, cluster *operate.Cluster, args []string) error {
		built, err := project.Build(cmd.Context(), args[0])
		if err != nil {
			return err
		}
		var shipped []client.Deployment
		report := func(d client.Deployment) error {
			if shipped = append(shipped, d); *name == "" && *export == "" {
				warnOfUnshipped(cmd, d)
			}
			return printDeployment(cmd, d, *asJSON)
		}
		if *name != "" || *export != "" {
			deployed, err := cluster.DeployShare(cmd.Context(), cmp.Or(*name, built.Name), built.Module, *export, float64(share))
			if err != nil {
				return err
			}
			return cmp.Or(report(deployed), checkAware(cmd, cluster, deployed))
		}
		cache, err := os.MkdirTemp("", "tagalong-deploy-")
		if err != nil {
			return err
		}
		defer func() { _ = os.RemoveAll(cache) }()
		err = shipper{cluster, cache, *all, float64(share), report}.ship(cmd.Context(), built)
		return errors.Join(err, checkAware(cmd, cluster, shipped...))
	})
	return cmd
}

func warnOfUnshipped(cmd *cobra.Command, d client.Deployment) {
	if len(d.Left) > 0 {
		cmd.PrintErrf("Warning: only %q has the folder's name. The module also defines %q, which were not shipped: add --all\n", d.Name, d.Left)
	}
}

func allFlag(cmd *cobra.Command) *bool {
	return cmd.Flags().Bool("all", false, "ship every function of the module under its own name, even if one has the folder's")
}

// A shipper deploys the function that has its folder's name, or else all of a module's.
type shipper struct {
	cluster *operate.Cluster
	cache   string // of compiled modules
	all     bool
	share   float64
	report  func(client.Deployment) error
}

func (s shipper) ship(ctx context.Context, built project.Built) error {
	// To list a module's functions is slow, and most have one. So the cluster is asked first.
	var refusal error
	if !s.all {
		var deployed client.Deployment
		if deployed, refusal = s.cluster.DeployShare(ctx, built.Name, built.Module, "", s.share); refusal == nil {
			return s.report(deployed)
		} else if client.CodeOf(refusal) != client.BadRequest {
			return refusal
		}
	}
	names, err := server.Exports(ctx, s.cache, built.Module)
	if err != nil || refusal != nil && (len(names) < 2 || slices.Contains(names, built.Name)) {
		return cmp.Or(refusal, err)
	}
	deployed, err := s.cluster.Release(ctx, names, built.Module, s.share)
	if err != nil && !errors.Is(err, operate.ErrUnknownOutcome) {
		err = fmt.Errorf("%w\nNone of %q was deployed", err, names[len(deployed):])
	}
	for _, d := range deployed {
		err = cmp.Or(err, s.report(d))
	}
	return err
}
