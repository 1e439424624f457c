package cli

import (
	"errors"
	"log/slog"
	"os"

	"github.com/spf13/cobra"

	"tagalong/internal/tools/city"
	"tagalong/internal/tools/local"
	"tagalong/internal/tools/trace"
)

func init() { register(demoCommand) }

const demoCity = "far-demo"

func demoCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "demo",
		GroupID: groupRun,
		Short:   "Start a small city, play a commute with faults, check the record, and stop",
		Long: `Start a small city, one process for each node. Play a short commute while edges go out, check what the players
saw against the five promises, print the result, and stop. It exits 0 only if every promise held.

With --trace, the city is built around the trace and the players follow it.`,
		Example: `  tagalong demo
  tagalong demo --placement static
  tagalong demo --trace ride.gpx --report ride.html`,
		Args: operands(0, 0),
	}
	play, flags := addPlayFlags(cmd), cmd.Flags()
	cityName := flags.String("city", demoCity, "a city `file`, or a built-in city's name")
	placement := flags.String("placement", "follow", placementHelp)
	dir := flags.String("dir", "", "keep the cluster in this `folder` (default: a temporary one)")
	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		play.Scenario = "commute"
		if err := play.prepare(cmd); err != nil {
			return err
		}
		opts := local.Options{Dir: *dir, Placement: *placement, Log: slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), nil))}
		if opts.City, err = cityAround(*cityName, play.Trace); err != nil {
			return err
		}
		if opts.Dir == "" {
			if opts.Dir, err = os.MkdirTemp("", "tagalong-demo-"); err != nil {
				return err
			}
			defer func() {
				if errors.Is(err, errReplayFailed) {
					cmd.PrintErrln("The nodes' logs and data are kept in", opts.Dir)
				} else {
					err = errors.Join(err, os.RemoveAll(opts.Dir))
				}
			}()
		}
		cmd.PrintErrf("starting %d nodes\n", len(opts.City.Nodes))
		supervisor, err := local.Up(cmd.Context(), opts)
		if err != nil {
			return err
		}
		defer supervisor.Close()
		cluster := supervisor.Cluster()
		cmd.PrintErrf("watch it at %s/console/#token=%s\n", cluster.Nodes[0].URL, cluster.Token)
		return play.against(cmd, cluster)
	}
	return cmd
}

// cityAround loads a city. A built-in one is laid out around the trace, if there is one.
func cityAround(name string, t *trace.Trace) (*city.City, error) {
	spec, builtIn := city.Named(name)
	if t == nil || !builtIn {
		return city.Load(name)
	}
	const smallestKm, largestKm, polarLat = 1, 15, 80
	lat, lon, radiusKm := trace.Circle(t.Tracks...)
	spec.Metros = []city.Area{{Name: "metro", Lat: min(max(lat, -polarLat), polarLat), Lon: lon, RadiusKm: min(max(radiusKm, smallestKm), largestKm)}}
	return spec.Generate()
}
