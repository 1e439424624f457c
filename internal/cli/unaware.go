package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"tagalong/client"
	"tagalong/internal/member"
	"tagalong/internal/tools/operate"
)

// checkAware says where some deploys' narrower access may not be in force. Some edges are always out, so that is an error only if it is most of them.
func checkAware(cmd *cobra.Command, cluster *operate.Cluster, deployed ...client.Deployment) error {
	var failures []error
	for _, d := range deployed {
		if missedMost(cmd.Context(), cluster, d) {
			failures = append(failures, fmt.Errorf("%s. Those are most of the edges, so they keep the earlier rules until they are back. Deploy the same code again to check", unawareOf(d)))
		} else {
			warnIfUnaware(cmd, d)
		}
	}
	return errors.Join(failures...)
}

func missedMost(ctx context.Context, cluster *operate.Cluster, d client.Deployment) bool {
	if len(d.Unaware) == 0 {
		return false
	}
	members, _ := operate.Get(ctx, cluster, func(a *client.Admin) ([]client.Member, error) { return a.Members(ctx) }) // without them, the warning stands
	return member.Most(members, func(m *member.Member) bool { return slices.Contains(d.Unaware, m.Name) })
}

// warnIfUnaware is all that a rollback may do: a script that took it for failed, and ran it again, would go back twice.
func warnIfUnaware(cmd *cobra.Command, d client.Deployment) {
	if len(d.Unaware) > 0 {
		cmd.PrintErrf("Warning: %s. A node that is cut off may keep the earlier rules until it is back. Deploy the same code again to check\n", unawareOf(d))
	}
}

func unawareOf(d client.Deployment) string {
	return fmt.Sprintf("version %d of %q is deployed, but its narrower access may not be in force at %s, which it can't reach", d.Version, d.Name, strings.Join(d.Unaware, ", "))
}
