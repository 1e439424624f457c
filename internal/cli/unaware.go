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
		text := fmt.Sprintf("version %d of %q is deployed, but its narrower access may not be in force at %s, which it can't reach. "+
			"A node that is cut off keeps the earlier rules until it is back, or for a day. Deploy the same code again to check", d.Version, d.Name, strings.Join(d.Unaware, ", "))
		if len(d.Unaware) > 1 {
			failures = append(failures, errors.New(text))
		} else if len(d.Unaware) == 1 {
			cmd.PrintErrln("Warning:", text)
		}
	}
	return errors.Join(failures...)
}
