package cli

import (
	"encoding/json"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"tagalong/client"
	"tagalong/internal/tools/operate"
)

func init() { register(endpointsCommand) }

const requestsAreHeld = "Since the restore, functions' HTTP requests are held. `tagalong endpoints release` lets them go."

func endpointsCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "endpoints", GroupID: groupOperate, Short: "List or change the endpoints to which functions may send HTTP requests", Args: operands(0, 0)}
	asJSON, target := jsonFlag(cmd), targetFlags(cmd)
	cmd.RunE = target.run(func(cmd *cobra.Command, cluster *operate.Cluster, _ []string) error {
		list, err := listEndpoints(cmd, cluster)
		if err != nil {
			return err
		}
		if *asJSON {
			return printJSON(cmd, list)
		}
		rows := [][]any{{"NAME", "ORIGIN", "HEADERS"}}
		for _, e := range list.Endpoints {
			rows = append(rows, []any{e.Name, e.Origin, strings.Join(e.Headers, ", ")})
		}
		return printTable(cmd, rows)
	})
	cmd.AddCommand(setEndpointCommand(target), &cobra.Command{
		Use: "remove NAME", Short: "Forget an endpoint and its secrets; requests to it fail, and are kept", Args: operands(1, 1),
		RunE: target.run(func(cmd *cobra.Command, cluster *operate.Cluster, args []string) error {
			return cluster.Do(cmd.Context(), func(a *client.Admin) error { return a.RemoveEndpoint(cmd.Context(), args[0]) })
		}),
	}, &cobra.Command{
		Use: "release", Short: "Let a cluster that has been restored send requests again", Args: operands(0, 0),
		RunE: target.run(func(cmd *cobra.Command, cluster *operate.Cluster, _ []string) error {
			return cluster.Do(cmd.Context(), func(a *client.Admin) error { return a.ReleaseRequests(cmd.Context()) })
		}),
	})
	return cmd
}

// listEndpoints also warns if no request can leave.
func listEndpoints(cmd *cobra.Command, cluster *operate.Cluster) (client.Endpoints, error) {
	list, err := operate.Get(cmd.Context(), cluster, func(a *client.Admin) (client.Endpoints, error) { return a.Endpoints(cmd.Context()) })
	if list.Held && len(list.Endpoints) > 0 {
		cmd.PrintErrln(requestsAreHeld)
	}
	return list, err
}

func setEndpointCommand(target *target) *cobra.Command {
	cmd := &cobra.Command{
		Use: "set NAME URL", Short: "Add an endpoint, or replace its URL and headers", Args: operands(2, 2),
		Long: "Add an endpoint, or replace its URL, headers and credentials. Requests reach only that URL and the paths below it.\n" +
			"Without --secrets it keeps its signing secrets, or is given one, and they are printed.",
		Example: `  tagalong endpoints set store https://store.example/v1 --headers store.headers
  tagalong endpoints set push https://fcm.googleapis.com --oauth key.json --scope https://www.googleapis.com/auth/firebase.messaging`,
	}
	headers := cmd.Flags().String("headers", "", "a `file` of lines such as \"Authorization: Bearer KEY\", for every request; - is the standard input")
	secrets := cmd.Flags().String("secrets", "", "a `file` with a signing secret, or with two lines of them during a rotation")
	oauth := cmd.Flags().String("oauth", "", "a JSON `file` of credentials, such as a Google service account's key, with which regionals get and renew bearer tokens")
	scopes := cmd.Flags().StringArray("scope", nil, "a `scope` of those tokens; may be repeated")
	asJSON := jsonFlag(cmd)
	cmd.RunE = target.run(func(cmd *cobra.Command, cluster *operate.Cluster, args []string) (err error) {
		settings := client.EndpointSettings{URL: args[1], Scopes: *scopes}
		if *oauth != "" {
			if settings.OAuth, err = readText(cmd, *oauth); err != nil {
				return err
			}
			if !json.Valid(settings.OAuth) {
				return fmt.Errorf(`%s must be JSON, such as {"type": "client_credentials", ...}`, *oauth)
			}
		}
		if settings.Headers, err = readHeaders(cmd, *headers); err != nil {
			return err
		}
		if settings.SigningSecrets, err = readLines(cmd, *secrets); err != nil {
			return err
		}
		set, err := operate.Get(cmd.Context(), cluster, func(a *client.Admin) (client.Endpoint, error) { return a.SetEndpoint(cmd.Context(), args[0], settings) })
		if err != nil {
			return err
		}
		if _, _ = listEndpoints(cmd, cluster); *asJSON {
			return printJSON(cmd, set)
		}
		if printf(cmd, "Requests to %s go to %s.\n", set.Name, set.Origin); *secrets == "" {
			printf(cmd, "They are signed with %s\n", strings.Join(set.SigningSecrets, " and "))
		}
		return nil
	})
	return cmd
}

func readHeaders(cmd *cobra.Command, path string) (map[string]string, error) {
	lines, err := readLines(cmd, path)
	headers := map[string]string{}
	for i, line := range lines {
		name, value, ok := strings.Cut(line, ":")
		if _, repeated := headers[name]; !ok || repeated {
			return nil, fmt.Errorf(`header %d of %s must be "Name: value", with a name of its own`, i+1, path)
		}
		headers[name] = strings.TrimSpace(value)
	}
	return headers, err
}

// readLines gives those that aren't blank, or none for no path.
func readLines(cmd *cobra.Command, path string) (lines []string, _ error) {
	if path == "" {
		return nil, nil
	}
	text, err := readText(cmd, path)
	if err != nil {
		return nil, err
	}
	for line := range strings.Lines(string(text)) {
		if line = strings.TrimSpace(line); line != "" {
			lines = append(lines, line)
		}
	}
	if len(lines) == 0 {
		return nil, fmt.Errorf("%s is empty", path)
	}
	return lines, nil
}
