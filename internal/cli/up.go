package cli

import (
	"fmt"
	"log/slog"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"tagalong/internal/member"
	"tagalong/internal/strictjson"
	"tagalong/internal/tools/city"
	"tagalong/internal/tools/local"
)

func init() { register(upCommand, attachCommand) }

const placementHelp = "the placement `policy`: follow, or a baseline: static, regional or greedy"

const togetherHelp = "with --loads: give each machine a patch of neighbours, which saves packets, but has them stall together"

// cityFlags say which cluster to run, and where.
type cityFlags struct {
	dir, city, secrets, loads string
	machines                  []string
	together                  bool
}

func addCityFlags(cmd *cobra.Command) *cityFlags {
	f := &cityFlags{}
	flags := cmd.Flags()
	flags.StringVar(&f.dir, "dir", defaultDir, "the cluster's `folder`")
	flags.StringVar(&f.city, "city", "", "a city `file`, or one of "+strings.Join(city.Names(), ", "))
	return f
}

func addMachineFlags(cmd *cobra.Command) *cityFlags {
	f, flags := addCityFlags(cmd), cmd.Flags()
	flags.StringSliceVar(&f.machines, "machines", nil, fmt.Sprintf("spread the city over these `HOST[:PORT][=KIND],...`; each uses PORT (%d) and two more ports per node", local.DefaultPort))
	flags.StringVar(&f.secrets, "secrets", "", "with --machines: the `file` that 'tagalong secrets' made")
	flags.StringVar(&f.loads, "loads", "", "with --machines: give each equally busy edges, and no neighbours, by this `file` of 'tagalong replay loads'")
	flags.BoolVar(&f.together, "neighbours-together", false, togetherHelp)
	cmd.MarkFlagsRequiredTogether("machines", "secrets")
	return f
}

func (f *cityFlags) options() (opts local.Options, err error) {
	opts.Dir = f.dir
	if f.city != "" {
		if opts.City, err = city.Load(f.city); err != nil {
			return opts, err
		}
	}
	if len(f.machines) == 0 {
		return opts, nil
	}
	opts.Share = &local.Share{Packing: local.Packing{Together: f.together}}
	for _, text := range f.machines {
		machine, err := local.ParseMachine(text)
		if err != nil {
			return opts, err
		}
		opts.Share.Machines = append(opts.Share.Machines, machine)
	}
	if f.loads != "" {
		text, err := os.ReadFile(f.loads)
		if err != nil {
			return opts, err
		}
		if err := strictjson.Decode(text, &opts.Share.Packing.Loads); err != nil {
			return opts, fmt.Errorf("%s is not a file of `tagalong replay loads`: %w", f.loads, err)
		}
	}
	opts.Share.Secrets, err = local.ReadSecrets(f.secrets)
	return opts, err
}

func upCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "up",
		GroupID: groupRun,
		Short:   "Run a city on this machine, one process for each node",
		Long: `Start each node of a city as its own process, deploy the sample functions, write DIR/cluster.json once calls
work, and stay in the foreground until SIGINT or SIGTERM. Run again on the same DIR, it resumes with the stored
data and city. A new DIR gets the city ` + local.DefaultCity + ` unless --city names another.

With --machines it starts only this machine's share. Run it on each machine with the same --city, --machines and
--secrets, and the first time with --found. It is for tests: clients' tokens cross the network in the clear.`,
		Example: `  tagalong up
  tagalong up --city far-town --dir town
  tagalong up --city far-400 --machines a,b,c --machine 0 --secrets secrets.json --found`,
		Args: operands(0, 0),
	}
	where := addMachineFlags(cmd)
	flags := cmd.Flags()
	placement := flags.String("placement", "follow", placementHelp)
	index := flags.Int("machine", 0, "with --machines: this machine's `position` in the list, from 0")
	listen := flags.String("listen", "", "with --machines: the `host` to listen on, if not this machine's name in the list")
	found := flags.Bool("found", false, "with --machines: this is a new cluster; without it an empty DIR only joins")
	secure := flags.Bool("tls", false, "serve HTTPS, with a self-signed certificate that DIR/cluster.json holds")
	cmd.MarkFlagsRequiredTogether("machines", "machine")
	cmd.MarkFlagsMutuallyExclusive("machines", "tls")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		opts, err := where.options()
		if err != nil {
			return err
		}
		opts.Placement, opts.TLS = *placement, *secure
		if opts.Share != nil {
			opts.Share.Index, opts.Share.Listen, opts.Share.Found = *index, *listen, *found
		} else if *listen != "" {
			return usageError(cmd, fmt.Errorf("--listen goes with --machines"))
		}
		detachStderr(cmd)
		supervisor, err := startCluster(cmd, opts)
		if err != nil {
			return unlessInterrupted(cmd, err)
		}
		defer supervisor.Close()
		<-cmd.Context().Done()
		return nil
	}
	return cmd
}

func startCluster(cmd *cobra.Command, opts local.Options) (*local.Supervisor, error) {
	began := time.Now()
	opts.Log = slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), nil))
	supervisor, err := local.Up(cmd.Context(), opts)
	if err != nil {
		return nil, err
	}
	c, dirFlag := supervisor.Cluster(), ""
	if opts.Dir != defaultDir {
		dirFlag = " --dir " + opts.Dir
	}
	printf(cmd, `Up in %.1f s: %d edges and %d regionals, placement %s. Ctrl-C stops them and keeps their data.
  URLs and admin token   %s/cluster.json
  the console's address  tagalong console%s
  try                    tagalong call inventory/alice grant '{"item":"lantern","n":1}'%s
`, time.Since(began).Seconds(), len(c.City.OfKind(member.Edge)), len(c.City.OfKind(member.Regional)), c.Placement, opts.Dir, dirFlag, dirFlag)
	return supervisor, nil
}

func attachCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "attach",
		GroupID: groupRun,
		Short:   "Make a folder for a city that runs on other machines",
		Long: `Write DIR/cluster.json for a city that "up --machines" runs elsewhere, and start nothing.
Every command that takes --dir, fault and replay among them, then works from this machine.`,
		Args: operands(0, 0),
	}
	where := addMachineFlags(cmd)
	cobra.CheckErr(cmd.MarkFlagRequired("city"))
	cobra.CheckErr(cmd.MarkFlagRequired("machines"))
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		opts, err := where.options()
		if err != nil {
			return err
		}
		if opts.City == nil || opts.Share == nil {
			return usageError(cmd, fmt.Errorf("--city and --machines can't be empty"))
		}
		return local.Attach(opts.Dir, opts.City, *opts.Share)
	}
	return cmd
}
