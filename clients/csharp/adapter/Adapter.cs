using System;
using System.Collections.Concurrent;
using System.Globalization;
using System.IO;
using System.Linq;
using System.Text;
using System.Threading;
using System.Threading.Tasks;
using Tagalong;

/// <summary>Lets the conformance suite drive the client: see docs/internals/conformance.md.</summary>
internal static class Adapter
{
    private static readonly TextWriter Output = TextWriter.Synchronized(new StreamWriter(Console.OpenStandardOutput()) { AutoFlush = true });
    private static readonly ConcurrentDictionary<string, CancellationTokenSource> Watches = new();
    private static Client client = null!;

    private static void Main()
    {
        using var input = new StreamReader(Console.OpenStandardInput());
        while (input.ReadLine()?.Split('\t') is { } fields) Answer(fields[0], fields[1], fields.Skip(2).ToArray());
    }

    private static async void Answer(string tag, string verb, string[] operands)
    {
        try
        {
            Print(tag, "ok", await Obey(tag, verb, operands));
        }
        catch (Exception thrown) when ((thrown as TagalongException ?? thrown.InnerException as TagalongException) is { } error)
        {
            Print(tag, "error", error.Code, error.MaybeApplied ? "unknown" : "no", error.Id ?? "", error.Detail.Replace('\n', ' '));
        }
        catch (OperationCanceledException) when (verb == "watch")
        {
            Print(tag, "ok");
        }
    }

    private static async Task<string[]> Obey(string tag, string verb, string[] o)
    {
        switch (verb)
        {
            case "connect":
                client = await Client.ConnectAsync(new() { TokenSource = _ => Task.FromResult(File.ReadAllText(o[0])), Urls = o.Skip(1).ToList() });
                break;
            case "entries":
                client.SetEntries(o.Select(pair => pair.Split('=')).Select(pair => new Entry(pair[1], pair[0])).ToArray());
                break;
            case "move":
                await client.MoveToAsync(new Position(Number(o[0]), Number(o[1])));
                break;
            case "entry":
                return new[] { client.Entry ?? "" };
            case "here":
                client.Here(o[0]);
                break;
            case "follow":
                Group().Follow();
                break;
            case "give-up-when-behind":
                Group().GiveUpWhenBehind();
                break;
            case "call":
                var options = new CallOptions { Timeout = TimeSpan.FromMilliseconds(Number(o[4])), Id = o[5] };
                var reply = await Group().CallAsync(o[2], Encoding.UTF8.GetBytes(o[3]), options);
                return new[] { reply.Text, reply.Entry, reply.Saved.ToString().ToLowerInvariant(), reply.Id };
            case "watch":
                var stop = Watches[tag] = new CancellationTokenSource();
                var argument = Encoding.UTF8.GetBytes(o[3]);
                await foreach (var result in o.Length > 4 ? Group().WatchSinceAsync(o[2], o[4], argument, stop.Token) : Group().WatchAsync(o[2], argument, stop.Token))
                {
                    Print(tag, "result", result.Text, result.Entry, result.SessionLost ? "true" : "false");
                }
                break;
            case "stop":
                Watches[o[0]].Cancel();
                break;
            case "session":
                return new[] { Group().Session };
            case "add-session":
                Group().AddSession(o[2]);
                break;
            case "name":
                return new[] { await client.Names(o[0], o[1]).NextAsync() };
            case "flush":
                await client.FlushAsync();
                break;
            case "close":
                return (await client.CloseAsync()).Unsaved.SelectMany(left => new[] { left.Function, left.Group, left.Method, left.Session }).ToArray();
            default:
                throw new ArgumentException($"there is no command {verb}");
        }
        return Array.Empty<string>();

        Group Group() => client.Group(o[0], o[1]);
    }

    private static double Number(string text) => double.Parse(text, CultureInfo.InvariantCulture);

    private static void Print(string tag, string kind, params string[] fields) => Output.Write($"{string.Join("\t", fields.Prepend(kind).Prepend(tag))}\n");
}
