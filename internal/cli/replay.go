package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"tagalong/internal/tools/city"
	"tagalong/internal/tools/local"
	"tagalong/internal/tools/replay"
	"tagalong/internal/tools/replay/game"
	"tagalong/internal/tools/replay/report"
	"tagalong/internal/tools/trace"
)

func init() { register(replayCommand) }

func replayCommand() *cobra.Command {
	var names []string
	var long strings.Builder
	long.WriteString("Play moving players against a running cluster, check every answer, and report how many were on time.\n" +
		"It exits 1 if a promise was broken, too few calls were answered, or the generator could not keep up. Sizes and times suit the city unless flags say otherwise.\n\nScenarios:")
	for name, about := range replay.Scenarios() {
		names = append(names, name)
		fmt.Fprintf(&long, "\n  %-9s %s", name, about)
	}
	cmd := &cobra.Command{
		Use:     "replay SCENARIO",
		GroupID: groupTest,
		Short:   "Play moving players against a running cluster",
		Long:    long.String(),
		Example: `  tagalong replay commute --report commute.html
  tagalong replay steady --trace walk.gpx
  tagalong replay chaos --seed 7 --history chaos.jsonl.zst`,
		Args:      operands(1, 1),
		ValidArgs: names,
	}
	cmd.AddCommand(mergeCommand(), loadsCommand(), planCommand())
	where, play := targetFlags(cmd), addPlayFlags(cmd)
	flags, cfg := cmd.Flags(), &play.Config
	flags.StringVar(&cfg.Size, "size", "", sizeHelp)
	flags.StringVar(&cfg.Functions, "functions", "", "build and play a studio's backend in this `language`, go or ts (default: the samples)")
	flags.BoolVar(&cfg.Unbounded, "unbounded", false, "with --functions, read everyone within 200 m by a scan, in place of the nearest 50")
	flags.IntVar(&cfg.GroupBytes, "group-bytes", 0, "give every personal group this many `bytes` (default: 500 to 8,000)")
	flags.Float64Var(&cfg.MovesPerMinute, "moves-per-minute", 0, "force this `many` moves a minute")
	flags.DurationVar(&cfg.Radio, "radio", 0, "the radio's median round `trip` (default: the city's)")
	flags.DurationVar(&cfg.RadioP99, "radio-p99", 0, "give the radio a log-normal tail with this `p99`")
	flags.Float64Var(&cfg.OutageShare, "outage-share", 0.02, "the `share` of edges that are out; at least one is")
	flags.DurationVar(&cfg.ShortestOutage, "outage-min", 0, "the `length` of the shortest outage (default 1s)")
	flags.DurationVar(&cfg.LongestOutage, "outage-max", 0, "the `length` of the longest outage (default 30s)")
	flags.StringVar(&cfg.Outages, "outages", "", "`what` goes out: single edges (the default), whole domains for half of the downtime, or the busiest cell for 5 s in every 15")
	sockets := flags.String("own-sockets", "", "give this `many` of the busiest players their own sockets and tokens, or \"all\"; the run takes up to 8 processes to hold them")
	flags.BoolVar(&cfg.Warm, "warm", false, "with day: don't wait some minutes for the nodes to drop the seeded groups from memory")
	flags.Float64Var(&cfg.Capacity, "capacity", 0, "with overload: take the cluster's capacity to be this many `calls` a second, and don't search for it")
	flags.BoolVar(&cfg.HTTP, "http", false, "players make plain HTTP calls, and hear of no outage")
	flags.Float64Var(&cfg.MinAnswered, "min-answered", 0, "the `share` of each level's calls that must be answered (default: the scenario's)")
	flags.Float64Var(&cfg.Sample, "sample", 1, "check the whole history of this `share` of groups and of the busiest, and the final totals of the rest")
	flags.DurationVar(&cfg.ClockError, "clock-error", 0, "with --part: the `most` by which this machine's clock is wrong")
	flags.StringVar(&cfg.Name, "name", "", "with --part: a new `name` for the run, by which its parts meet and start once all have seeded")
	flags.BoolVar(&cfg.ByMachine, "by-machine", false, "with --part: part I plays those who start at the I-th machine that runs edges")
	flags.BoolVar(&cfg.OutsideFaults, "outside-faults", false, "something else puts nodes or machines out, perhaps for good")
	flags.DurationVar(&cfg.RepairWait, "repair-wait", 0, "the longest `time` to wait for full strength after the run (default 40s)")
	aboveZero(cmd, "group-bytes", "moves-per-minute", "radio", "radio-p99", "outage-share", "outage-min", "outage-max", "capacity", "min-answered", "sample", "repair-wait")
	const giveUp = "give-up-below"
	flags.Float64Var(&cfg.GiveUpBelow, giveUp, 0, "end the run once less than this `share` has been on time for 20 s (default: 0.5 with --part, or else 0)")
	part := flags.String("part", "", "play share `I/N` of the players, from 1/N to N/N; the first injects the faults")
	start := flags.String("start", "", "start the clock at this `time` (RFC 3339, or Unix seconds), which must leave room for seeding")
	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		cfg.Scenario = args[0]
		if cfg.Part, err = parsePart(*part); err != nil {
			return usageError(cmd, err)
		}
		if cfg.OwnSockets, err = parseSockets(*sockets); err != nil {
			return usageError(cmd, err)
		}
		if cfg.Start, err = parseStart(*start); err != nil {
			return usageError(cmd, err)
		}
		if cfg.Part.Of > 1 && (play.reportPath == "" || report.IsHTML(play.reportPath)) {
			return usageError(cmd, errors.New("a part needs --report FILE.json, for `tagalong replay merge`"))
		}
		if cfg.Part.Of > 1 {
			if cfg.Draft = play.reportPath; !flags.Changed(giveUp) {
				cfg.GiveUpBelow = 0.5
			}
		}
		if err := play.prepare(cmd); err != nil {
			return err
		}
		cluster, err := openForReplay(cmd, where)
		if err != nil {
			return err
		}
		return play.against(cmd, cluster)
	}
	return cmd
}

func openForReplay(cmd *cobra.Command, where *target) (*local.Cluster, error) {
	if where.url != "" {
		urls, token, err := where.entries()
		if err != nil {
			return nil, err
		}
		return replay.Discover(cmd.Context(), urls[0], token)
	}
	cluster, err := local.Open(where.dir)
	if err == nil {
		cluster.Token = cmp.Or(where.token, cluster.Token)
	}
	return cluster, err
}

func parsePart(text string) (game.Part, error) {
	before, after, _ := strings.Cut(cmp.Or(text, "1/1"), "/")
	i, errI := strconv.Atoi(before)
	n, errN := strconv.Atoi(after)
	if errI != nil || errN != nil || i < 1 || i > n {
		return game.Part{}, fmt.Errorf("--part takes I/N, with I from 1 to N, not %q", text)
	}
	return game.Part{Index: i - 1, Of: n}, nil
}

func parseSockets(text string) (int, error) {
	if text == "all" {
		return replay.AllSockets, nil
	}
	count, err := strconv.ParseUint(cmp.Or(text, "0"), 10, 31)
	if err != nil {
		return 0, fmt.Errorf(`--own-sockets takes a number of players or "all", not %q`, text)
	}
	return int(count), nil
}

func parseStart(text string) (time.Time, error) {
	if text == "" {
		return time.Time{}, nil
	}
	if seconds, err := strconv.ParseInt(text, 10, 64); err == nil {
		return time.Unix(seconds, 0), nil
	}
	at, err := time.Parse(time.RFC3339, text)
	if err != nil {
		return at, fmt.Errorf("--start takes Unix seconds or a time such as 2026-01-26T15:57:02Z, not %q", text)
	}
	return at, nil
}

func mergeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "merge FILE...",
		Short:   "Add up the parts of a replay, and check their histories together",
		Long:    "Add up the parts of a replay, and check their histories together.\nFiles whose names end in .json are the parts' reports, and the others are their histories.",
		Example: "  tagalong replay merge part*.json part*.jsonl.zst --report whole.html",
		Args:    operands(2, -1),
	}
	out := addReportFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, paths []string) error {
		var reports, histories []string
		for _, path := range paths {
			if filepath.Ext(path) == ".json" {
				reports = append(reports, path)
			} else {
				histories = append(histories, path)
			}
		}
		if err := writable(out.reportPath, paths); err != nil {
			return err
		}
		whole, err := replay.Merge(cmd.Context(), reports, histories)
		if err != nil {
			return err
		}
		return out.present(cmd, whole)
	}
	return cmd
}

func loadsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "loads SCENARIO CITY",
		Short:   "Estimate how busy each edge will be, for `up --loads`",
		Example: "  tagalong replay loads commute far-400 --seed 7 > loads.json",
		Args:    operands(2, 2),
	}
	var cfg replay.Config
	addWorldFlags(cmd, &cfg)
	cmd.Flags().StringVar(&cfg.Size, "size", "", sizeHelp)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		c, err := city.Load(args[1])
		if err != nil {
			return err
		}
		cfg.Scenario = args[0]
		loads, err := replay.Loads(c, cfg)
		if err != nil {
			return err
		}
		return printJSON(cmd, loads)
	}
	return cmd
}

func planCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "plan SCENARIO CITY",
		Short: "Work out the machines for a run, from what an earlier one cost",
		Long: "Work out the machines for a run, from what an earlier one cost. It exits 1 if any would be over half busy.\n" +
			"Give it the flags that the run will have, and the report of one with about as many calls for each edge.",
		Example: "  tagalong replay plan commute far-400 --seed 7 --costs district.json --cores 8 --loads loads.json",
		Args:    operands(2, 2),
	}
	var cfg replay.Config
	var fleet replay.Fleet
	addWorldFlags(cmd, &cfg)
	flags, asJSON := cmd.Flags(), jsonFlag(cmd)
	flags.StringVar(&cfg.Size, "size", "", sizeHelp)
	flags.IntVar(&fleet.Cores, "cores", 4, "the `number` of cores in each machine")
	flags.IntVar(&fleet.Machines, "machines", 0, "the `number` of machines for edges (default: the fewest that will do)")
	flags.Float64Var(&fleet.Overhead, "overhead", 1, "multiply the costs by this `factor`, for what the machines' network and host take besides")
	flags.BoolVar(&fleet.Together, "neighbours-together", false, togetherHelp)
	costsPath := flags.String("costs", "", "take the cost of a call from this JSON `report`")
	loadsPath := flags.String("loads", "", "save the `file` for 'tagalong up --loads'")
	_ = cmd.MarkFlagRequired("costs") // fails only for an unknown flag
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		c, errCity := city.Load(args[1])
		costs, errCosts := report.LoadCosts(*costsPath)
		if err := cmp.Or(errCity, errCosts, writable(*loadsPath, []string{*costsPath, args[1]})); err != nil {
			return err
		}
		cfg.Scenario = args[0]
		plan, err := replay.NewPlan(c, cfg, costs, fleet)
		if err == nil && *loadsPath != "" {
			loads, _ := json.Marshal(plan.Loads) // names and finite numbers always encode
			err = os.WriteFile(*loadsPath, loads, 0o666)
		}
		if err != nil {
			return err
		} else if *asJSON {
			return printJSON(cmd, plan)
		}
		_, err = fmt.Fprint(cmd.OutOrStdout(), plan)
		return err
	}
	return cmd
}

const sizeHelp = "play the game of this `size`: demo, town or lanternfield (default: the city's)"

// addWorldFlags adds those that decide who is where.
func addWorldFlags(cmd *cobra.Command, f *replay.Config) {
	flags := cmd.Flags()
	flags.Uint64Var(&f.Seed, "seed", 1, "the `number` that fixes the players, their calls and the faults")
	flags.IntVar(&f.Players, "players", 0, "the `number` of players; with --trace, several may follow one track")
	flags.Float64Var(&f.Rate, "rate", 0, "`calls` a second, by all players")
	flags.DurationVar(&f.Duration, "duration", 0, "the `time` for which the clock runs, such as 90s")
	flags.Float64Var(&f.Speedup, "speedup", 0, "travel at this `multiple` of real speeds")
	aboveZero(cmd, "players", "rate", "duration", "speedup")
}

// reportFlags say where a report goes.
type reportFlags struct {
	asJSON     *bool
	reportPath string
}

func addReportFlags(cmd *cobra.Command) *reportFlags {
	f := &reportFlags{asJSON: jsonFlag(cmd)}
	cmd.Flags().StringVar(&f.reportPath, "report", "", "save the report in this `file`: a page with plots if it ends in .html, or else JSON")
	return f
}

var errReplayFailed = errors.New("the run did not pass")

func (f *reportFlags) present(cmd *cobra.Command, r *report.Report) (err error) {
	if *f.asJSON {
		err = printJSON(cmd, r)
	} else {
		_, err = fmt.Fprint(cmd.OutOrStdout(), r)
	}
	if f.reportPath != "" {
		err = errors.Join(err, r.Save(f.reportPath))
	}
	if !r.Passed {
		err = errors.Join(err, errReplayFailed)
	}
	return err
}

// writable finds out before a long run that its output can be saved, and will not replace one of its other files.
func writable(path string, others []string) error {
	if path == "" {
		return nil
	}
	_, statErr := os.Stat(path)
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o666)
	if err != nil {
		return err
	}
	if errors.Is(statErr, os.ErrNotExist) {
		defer func() { _ = os.Remove(path) }()
	}
	info, err := file.Stat()
	for _, other := range others {
		if otherInfo, _ := os.Stat(other); err == nil && otherInfo != nil && os.SameFile(info, otherInfo) {
			err = fmt.Errorf("writing %s would replace %s, which this run also uses", path, other)
		}
	}
	return errors.Join(err, file.Close())
}

// playFlags are those that replay and demo share.
type playFlags struct {
	replay.Config
	*reportFlags
	traces  []string
	reading trace.Options
}

func addPlayFlags(cmd *cobra.Command) *playFlags {
	f := &playFlags{reportFlags: addReportFlags(cmd)}
	flags := cmd.Flags()
	addWorldFlags(cmd, &f.Config)
	flags.StringVar(&f.History, "history", "", "keep what the clients saw in this `file`, compressed if it ends in .zst")
	flags.StringArrayVar(&f.traces, "trace", nil, "take the players' movement from a CSV or GPX `file`; may be repeated")
	flags.StringToStringVar(&f.reading.Columns, "trace-columns", nil, "name a trace's columns, as `ROLE=HEADER,...`; the roles are player, date, time, lat, lon, and ns and ew for hemispheres")
	flags.StringVar(&f.reading.DateOrder, "trace-dates", "", "the `order` in a trace's dates such as 01/02/26: dmy, mdy or ymd")
	flags.StringVar(&f.reading.TimeUnit, "trace-times", "", "the `unit` of a trace's times that are numbers: s, ms, us, ns, min, h, d or hhmmss")
	return f
}

// prepare reads the traces and refuses whatever is wrong with the flags, before anything is started.
func (f *playFlags) prepare(cmd *cobra.Command) (err error) {
	if len(f.traces) > 0 {
		if f.Trace, err = trace.Load(f.traces, f.reading); err != nil {
			return err
		}
		for _, note := range f.Trace.Notes {
			cmd.PrintErrln(note)
		}
	}
	return cmp.Or(f.Validate(), writable(f.reportPath, append([]string{f.History}, f.traces...)), writable(f.History, f.traces))
}

func (f *playFlags) play(ctx context.Context, cluster *local.Cluster) (*report.Report, error) {
	split, err := replay.NewSplit(ctx, cluster, f.Config)
	if err != nil {
		return nil, err
	} else if split != nil {
		return split.Run(ctx, os.Args[1:])
	}
	return replay.Run(ctx, cluster, f.Config)
}

func (f *playFlags) against(cmd *cobra.Command, cluster *local.Cluster) error {
	display := newProgress(cmd.ErrOrStderr())
	f.Progress = display.show
	r, err := f.play(cmd.Context(), cluster)
	display.end()
	if err != nil {
		return err
	}
	return f.present(cmd, r)
}
