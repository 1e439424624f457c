package cli

import (
	"cmp"
	"errors"
	"os"

	"github.com/spf13/cobra"

	"tagalong/internal/local"
)

const (
	defaultDir    = ".tagalong"
	tokenVariable = "TAGALONG_TOKEN"
)

// target is the cluster that a command talks to.
type target struct {
	dir, url, token string
}

// targetFlags adds --dir, --url and --token to a command and those below it.
func targetFlags(cmd *cobra.Command) *target {
	t := &target{}
	flags := cmd.PersistentFlags()
	flags.StringVar(&t.dir, "dir", defaultDir, "a local cluster's `folder`")
	flags.StringVar(&t.url, "url", "", "the `URL` of any node, in place of --dir")
	flags.StringVar(&t.token, "token", "", "the bearer `token` (default: $"+tokenVariable+" with --url, else the admin token in --dir)")
	return t
}

// entries gives the URLs of the nodes to try, and the token to send.
func (t *target) entries() (urls []string, token string, err error) {
	if t.url != "" {
		if token = cmp.Or(t.token, os.Getenv(tokenVariable)); token == "" {
			return nil, "", errors.New("--url needs --token or $" + tokenVariable)
		}
		return []string{t.url}, token, nil
	}
	cluster, err := local.Open(t.dir)
	if err != nil {
		return nil, "", err
	}
	for _, n := range cluster.Nodes {
		urls = append(urls, n.URL)
	}
	return urls, cmp.Or(t.token, cluster.Token), nil
}
