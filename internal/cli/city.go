package cli

import (
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"tagalong/internal/tools/city"
)

func init() { register(cityCommand) }

func cityCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "city NAME|FILE",
		GroupID: groupTest,
		Short:   "Print a built-in city's file, or check a city file",
		Long: "Print a built-in city's file, or check a city file and print it with its defaults filled in.\n\n" +
			"Built in: " + strings.Join(city.Names(), ", ") + ".\nA number of edges may stand for the size, as in far-400.\n" +
			"After it, -dense sets the edges as close as Lanternfield's, and -2ms makes each sync take that long at least.",
		Example: `  tagalong city far-town > town.toml
  tagalong city far-32-dense-2ms --network 2ms
  tagalong city near-24 --around 53.41,-2.98,8 --mixed`,
		Args:      operands(1, 1),
		ValidArgs: city.Names(),
	}
	flags := cmd.Flags()
	mixed := flags.Bool("mixed", false, "make some edges a quarter of the usual size and some double")
	around := flags.Float64Slice("around", nil, "put all nodes in one metro, at `LAT,LON,RADIUS_KM`")
	link := flags.Float64("link-mbit", 0, "cap each node's link at this many `Mbit/s`")
	network := flags.Duration("network", 0, "take a real network's own round `trip` off the delays, and add no jitter")
	aboveZero(cmd, "link-mbit")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		load := func() (*city.City, error) { return city.Load(args[0]) }
		if flags.NFlag() > 0 {
			spec, ok := city.Named(args[0])
			if !ok {
				return fmt.Errorf("flags shape a built-in city, and %q is not one of %s", args[0], strings.Join(city.Names(), ", "))
			}
			spec.Mixed, spec.LinkMbit = *mixed, *link
			if *network < 0 {
				return fmt.Errorf("--network takes a round trip, and %v is negative", *network)
			} else if *network > 0 {
				spec.RoundTrips = spec.RoundTrips.Less(float64(*network) / float64(time.Millisecond))
			}
			if at := *around; len(at) == 3 {
				spec.Metros = []city.Area{{Name: "metro", Lat: at[0], Lon: at[1], RadiusKm: at[2]}}
			} else if len(at) > 0 {
				return fmt.Errorf("--around takes LAT,LON,RADIUS_KM, not %d numbers", len(at))
			}
			load = spec.Generate
		}
		c, err := load()
		if err != nil {
			return err
		}
		_, err = cmd.OutOrStdout().Write(c.TOML())
		return err
	}
	return cmd
}
