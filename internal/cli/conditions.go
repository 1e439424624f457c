package cli

import (
	"time"

	"github.com/spf13/cobra"

	"tagalong/client"
	"tagalong/internal/tools/operate"
)

func init() { register(conditionsCommand) }

func conditionsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "conditions", GroupID: groupOperate, Args: operands(0, 0),
		Short:   "Show or set the radio's round trip and the outage share that placement plans for",
		Example: "  tagalong conditions --radio 16ms --outage-share 0.005",
	}
	radio := cmd.Flags().Duration("radio", 0, "the round `trip` between a player and its cell's edge")
	share, asJSON := cmd.Flags().Float64("outage-share", 0, "the `share` of the time for which an edge is out"), jsonFlag(cmd)
	cmd.RunE = targetFlags(cmd).run(func(cmd *cobra.Command, cluster *operate.Cluster, _ []string) error {
		var change client.ConditionsChange
		if ms := float64(*radio) / float64(time.Millisecond); cmd.Flags().Changed("radio") {
			change.RadioMs = &ms
		}
		if cmd.Flags().Changed("outage-share") {
			change.OutageShare = share
		}
		var now client.Conditions
		request, send := func(a *client.Admin) (client.Conditions, error) { return a.Conditions(cmd.Context()) }, cluster.Do
		if change != (client.ConditionsChange{}) {
			request, send = func(a *client.Admin) (client.Conditions, error) { return a.ChangeConditions(cmd.Context(), change) }, cluster.ChangeOnce // a repeat's first attempt could undo a later change
		}
		err := send(cmd.Context(), func(a *client.Admin) (err error) {
			now, err = request(a)
			return err
		})
		if err != nil {
			return err
		}
		if *asJSON {
			return printJSON(cmd, now)
		}
		printf(cmd, "The radio takes %g ms, which leaves %v of the default deadline. An edge is out %.4g%% of the time.\n", now.RadioMs, now.Allowance(0), 100*now.OutageShare)
		return nil
	})
	return cmd
}
