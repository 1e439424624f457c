package cli

import (
	"cmp"
	"crypto/tls"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"tagalong/client"
	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/tools/local"
	"tagalong/internal/tools/operate"
)

const (
	defaultDir    = ".tagalong"
	tokenVariable = "TAGALONG_TOKEN"
)

// target is the cluster that a command talks to.
type target struct {
	dir, url, token string
	avoid           string      // a node of --dir not to ask
	asPlayer        bool        // prefer edges
	tls             *tls.Config // of the cluster in --dir, once that is open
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
	t.tls = cluster.TLS()
	// Running nodes come first, and among them regionals, which are the safer place for the admin token.
	rank := func(n local.Node) string {
		return fmt.Sprint(n.State != "" && n.State != local.Running, (n.Kind == member.Edge) != t.asPlayer)
	}
	for _, n := range slices.SortedStableFunc(slices.Values(cluster.Nodes), func(a, b local.Node) int { return cmp.Compare(rank(a), rank(b)) }) {
		if n.Name != t.avoid {
			urls = append(urls, n.URL)
		}
	}
	return urls, cmp.Or(t.token, cluster.Token), nil
}

// action is the body of a command that talks to a cluster.
type action func(cmd *cobra.Command, cluster *operate.Cluster, args []string) error

// run connects before it runs the action.
func (t *target) run(do action) func(*cobra.Command, []string) error {
	return func(cmd *cobra.Command, args []string) error {
		urls, token, err := t.entries()
		if err != nil {
			return err
		}
		cluster := operate.ConnectWith(urls, client.Config{Token: token, TLS: t.tls})
		cluster.OnWait = func(why string) { cmd.PrintErrln("Waiting:", why) }
		cluster.Entry(cmd.Context())
		return do(cmd, cluster, args)
	}
}

// onGroup is run for a command whose first operand is FUNCTION/GROUP.
func (t *target) onGroup(do func(cmd *cobra.Command, cluster *operate.Cluster, g call.Group, rest []string) error) func(*cobra.Command, []string) error {
	return func(cmd *cobra.Command, args []string) error {
		g, _ := parseGroup(args[0])
		if g.Function == "" || g.Name == "" {
			return usageError(cmd, fmt.Errorf("%q is not FUNCTION/GROUP, as in inventory/alice", args[0]))
		}
		return t.run(func(cmd *cobra.Command, cluster *operate.Cluster, rest []string) error {
			return do(cmd, cluster, g, rest)
		})(cmd, args[1:])
	}
}

// local gives the cluster in --dir, or nil if there is none or --url is given.
func (t *target) local() *local.Cluster {
	if t.url != "" {
		return nil
	}
	cluster, _ := local.Open(t.dir)
	return cluster
}

func (t *target) completeNodes(*cobra.Command, []string, string) (names []string, _ cobra.ShellCompDirective) {
	if cluster := t.local(); cluster != nil {
		for _, n := range cluster.Nodes {
			names = append(names, n.Name)
		}
	}
	return names, cobra.ShellCompDirectiveNoFileComp
}

// parseGroup reads FUNCTION/GROUP, as it is or as a command has printed it.
func parseGroup(text string) (g call.Group, hasName bool) {
	if whole, err := strconv.Unquote(text); err == nil {
		g.Function, g.Name, hasName = strings.Cut(whole, "/")
		return g, hasName
	}
	g.Function, g.Name, hasName = strings.Cut(text, "/")
	g.Name, _ = unquoted(g.Name)
	return g, hasName
}
