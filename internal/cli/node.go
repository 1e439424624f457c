package cli

import (
	"cmp"
	"fmt"
	"log/slog"
	"os"

	"github.com/spf13/cobra"

	"tagalong/internal/member"
	"tagalong/internal/server"
	"tagalong/internal/tools/city"
	"tagalong/internal/tools/local"
)

func init() { register(nodeCommand, foundCommand, secretsCommand) }

const joinTokenVariable = "TAGALONG_JOIN_TOKEN"

// nodeFlags adds the flags that describe a node, and gives a function that checks them. One line of flags serves found and node.
func nodeFlags(cmd *cobra.Command) (*server.Config, func() error) {
	cfg := &server.Config{}
	self, flags := &cfg.Self, cmd.Flags()
	flags.StringVar(&self.Name, "name", "", "the node's `name`, unique in the cluster (required)")
	flags.StringVar((*string)(&self.Kind), "kind", "", "`edge` or regional (default: what its folder holds; in an empty one, found makes a regional and node an edge)")
	flags.StringVar(&self.Metro, "metro", "", "the `metro` area that it serves (required)")
	flags.StringVar(&self.Domain, "domain", "", "the `name` shared by nodes that tend to fail together (default: its own name)")
	flags.Float64Var(&self.Lat, "lat", 0, "its latitude, in `degrees` (required)")
	flags.Float64Var(&self.Lon, "lon", 0, "its longitude, in `degrees` (required)")
	flags.IntVar(&self.Cores, "cores", 0, "its CPU budget (default 4 for an edge, 16 for a regional, or its cgroup's quota if that is less)")
	flags.IntVar(&self.MemoryMiB, "memory-mib", 0, "its memory budget (default 2048 for an edge, 16384 for a regional, or its cgroup's limit if that is less)")
	aboveZero(cmd, "cores", "memory-mib")
	flags.StringVar(&cfg.DataDir, "data", "", "the `folder` for its data and credentials (required)")
	flags.StringVar(&cfg.PeerListen, "peer-listen", server.DefaultPeerListen, "the `HOST:PORT` to listen on for other nodes")
	flags.StringVar(&self.Address, "peer-address", "", "the `HOST:PORT` at which other nodes reach it (default: --peer-listen)")
	flags.StringVar(&cfg.ClientListen, "client-listen", server.DefaultClientListen, "the `HOST:PORT` to listen on for clients")
	flags.StringVar(&self.URL, "client-url", "", "the `URL` at which clients reach it (default: from --client-listen)")
	flags.StringVar(&cfg.ClientCertFile, "tls-cert", "", "serve clients HTTPS with the certificate in this PEM `file`")
	flags.StringVar(&cfg.ClientKeyFile, "tls-key", "", "the PEM `file` of that certificate's key")
	flags.BoolVar(&cfg.PlainHTTP, "plain-http", false, "serve clients beyond this machine with no TLS, as behind a proxy that has it: their tokens travel in the clear")
	flags.BoolVar(&cfg.TrustDisk, "trust-disk", false, "promise that its folder never goes back to a snapshot or an old copy, and keeps all that it has synced: it then votes after a power cut, though a peer is out")
	flags.StringVar(&cfg.Placement, "placement", "follow", placementHelp)
	seeds := flags.StringSlice("seed", nil, "the peer `HOST:PORT` of a regional; give several")
	flags.BoolVar(&cfg.DeploySamples, "samples", false, "on a regional: deploy the sample functions, once it runs")
	level := new(slog.LevelVar)
	flags.TextVar(level, "log-level", level, "the least `level` to log: debug, info, warn or error")
	cmd.PreRun = func(cmd *cobra.Command, _ []string) {
		detachStderr(cmd)
		cfg.Log = slog.New(slog.NewJSONHandler(cmd.ErrOrStderr(), &slog.HandlerOptions{Level: level}))
	}
	cmd.MarkFlagsRequiredTogether("tls-cert", "tls-key")
	cmd.MarkFlagsMutuallyExclusive("tls-cert", "plain-http")
	return cfg, func() error {
		for _, name := range []string{"name", "metro", "lat", "lon", "data"} {
			if !flags.Changed(name) {
				return usageError(cmd, fmt.Errorf("--%s is required", name))
			}
		}
		for _, address := range *seeds {
			cfg.Seeds = append(cfg.Seeds, member.Profile{Address: address})
		}
		self.Kind = cmp.Or(self.Kind, server.KindIn(cfg.DataDir), member.Edge)
		cores, memoryMiB := server.FitBudget(city.DefaultBudget(self.Kind))
		self.Cores, self.MemoryMiB, self.Domain = cmp.Or(self.Cores, cores), cmp.Or(self.MemoryMiB, memoryMiB), cmp.Or(self.Domain, self.Name)
		return city.ValidateNode(*self)
	}
}

func nodeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "node",
		GroupID: groupRun,
		Short:   "Run one node, as on a real machine",
		Long: `Run one node until SIGINT or SIGTERM. It logs JSON lines to standard error.

With an empty folder it joins through a --seed, with a join token in $` + joinTokenVariable + `.
An edge gets its token from "tagalong enrol". A cluster's very first regional gets its folder from "tagalong found" instead.`,
		Example: `  ` + joinTokenVariable + `=... tagalong node --name n-e01 --metro north --domain n-hub1 --lat 52.52 --lon 13.40 \
      --data /var/lib/tagalong --seed r1.example.net:7400 --seed r2.example.net:7400 \
      --peer-listen :7400 --peer-address e01.example.net:7400 --client-listen :7480 --client-url https://e01.example.net:7480 \
      --tls-cert e01.crt --tls-key e01.key`,
		Args: operands(0, 0),
	}
	cfg, check := nodeFlags(cmd)
	flags := cmd.Flags()
	supervised := flags.Bool(local.SupervisedFlag, false, "take orders from 'tagalong up' on standard input")
	cobra.CheckErr(flags.MarkHidden(local.SupervisedFlag))
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		cfg.BeforeRenewal = func() error {
			flushStderr(cmd)
			return cmd.Context().Err() // the new image wouldn't know of a signal
		}
		if *supervised {
			return unlessInterrupted(cmd, local.RunSupervised(cmd.Context(), cmd.InOrStdin(), cfg.Log, cfg.BeforeRenewal))
		}
		if err := check(); err != nil {
			return err
		}
		cfg.JoinToken = os.Getenv(joinTokenVariable)
		return unlessInterrupted(cmd, server.Run(cmd.Context(), *cfg))
	}
	return cmd
}

func foundCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "found SECRETS",
		GroupID: groupRun,
		Short:   "Begin a new cluster in its first regional's folder",
		Long: `Begin a new cluster in an empty folder, and exit. Then run "tagalong node" with the same flags, as the same user.
SECRETS may be -, for standard input.

Do this once in a cluster's life. If that node loses its disk, it joins again like any other.`,
		Example: `  tagalong secrets secrets.json
  tagalong found secrets.json --name n-r1 --kind regional --metro north --lat 52.52 --lon 13.40 --data /var/lib/tagalong`,
		Args: operands(1, 1),
	}
	cfg, check := nodeFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		cfg.Self.Kind = cmp.Or(cfg.Self.Kind, member.Regional)
		if err := check(); err != nil {
			return err
		}
		text, err := readText(cmd, args[0])
		if err != nil {
			return err
		}
		secrets, err := local.ParseSecrets(args[0], text)
		if err != nil {
			return err
		}
		cfg.Seeds, cfg.DeploySamples = nil, false // they are for the node once it runs
		return server.Found(*cfg, secrets)
	}
	return cmd
}

func secretsCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "secrets FILE",
		GroupID: groupRun,
		Short:   "Make a new cluster's tokens and certificate authority",
		Long:    "Write a new cluster's admin token, join tokens and certificate authority to FILE, as JSON that only you can read.",
		Args:    operands(1, 1),
		RunE: func(_ *cobra.Command, args []string) error {
			if _, err := os.Lstat(args[0]); err == nil {
				return fmt.Errorf("%s exists, and may be a cluster's only copy of its secrets: name another file", args[0])
			}
			secrets, err := server.NewSecrets()
			if err != nil {
				return err
			}
			return local.WriteSecrets(args[0], secrets)
		},
	}
}
