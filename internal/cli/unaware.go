package cli

import (
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"tagalong/client"
)

// checkAware says where some deploys' narrower access may not be in force. It is an error if those nodes could be a group's quorum, and so go on saving writes.
func checkAware(cmd *cobra.Command, deployed ...client.Deployment) error {
	var failures []error
	for _, d := range deployed {
		if len(d.Unaware) > 1 {
			failures = append(failures, errors.New(unawareOf(d)))
		} else {
			warnIfUnaware(cmd, d)
		}
	}
	return errors.Join(failures...)
}

// warnIfUnaware is all that a rollback may do: a script that took it for failed, and ran it again, would undo it.
func warnIfUnaware(cmd *cobra.Command, d client.Deployment) {
	if len(d.Unaware) > 0 {
		cmd.PrintErrln("Warning:", unawareOf(d))
	}
}

func unawareOf(d client.Deployment) string {
	return fmt.Sprintf("version %d of %q is deployed, but its narrower access may not be in force at %s, which it can't reach. "+
		"A node that is cut off keeps the earlier rules until it is back, or for a day. Deploy the same code again to check", d.Version, d.Name, strings.Join(d.Unaware, ", "))
}
