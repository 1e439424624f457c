using System;
using System.Collections.Generic;
using System.Diagnostics;
using System.Globalization;
using System.Linq;
using System.Threading.Tasks;
using Game.Server;
using Tagalong;

/// <summary>Calls the function of clients/testdata/guild through its bindings, with no JSON library.</summary>
internal static class Program
{
    private const string Odd = "__type";
    private static readonly IJson AnyJson = Codec.Any;
    private static readonly Random Dice = new(1);

    private static async Task Main(string[] args)
    {
        // Its numbers have commas.
        CultureInfo.DefaultThreadCurrentCulture = new CultureInfo("") { NumberFormat = { NumberDecimalSeparator = ",", NegativeSign = "~" } };
        await using var client = await Client.ConnectAsync(new ClientOptions { Urls = { args[0] }, Token = args[1] });
        var guild = new Guild(client, args[2]);
        await CallsAreTyped(guild);
        await RefusalsNameTheField(guild);
        await AnyValueComesBack(guild);
        NoiseIsOnlyEverMalformed();
        TimeDecoding();
        Console.WriteLine("all passed");
    }

    private static async Task CallsAreTyped(Guild guild)
    {
        var patient = new CallOptions { Timeout = TimeSpan.FromMinutes(1) };
        var joined = await guild.JoinAsync(new(name: Odd, motto: null, tags: new() { "é\uffff\"" }, home: new(52.5, -0.1)), patient);
        Want((joined.Value.Size, joined.Saved), (1, Saved.Yes));
        await guild.JoinAsync(new("bob", "onward", new(), rank: "chief", level: 7));
        var members = (await guild.MembersAsync()).Value;
        Want((members[Odd].Rank, members[Odd].Level, members[Odd].Motto, members[Odd].Home?.Lon, members[Odd].Tags[0]), ("member", null, null, -0.1, "é\uffff\""));
        Want((members["bob"].Rank, members["bob"].Level, members["bob"].Home), ("chief", 7, null));
        Want(((await guild.FindAsync("bob")).Value?.Motto, (await guild.FindAsync("cy")).Value), ("onward", null));

        await foreach (var top in guild.WatchTopAsync())
        {
            if (top.Value.Count == 0) await guild.GivePointsAsync(("bob", 5));
            else if (top.Value[0] == ("p/bob", 5)) break;
        }

        var events = (await guild.EventsAsync()).Value;
        Want((events[0].At, events[0].Banned, events[1].Kind, events[1].Banned), ("1970-01-01T00:00:00.000Z", null, "left", false));
        Want((await guild.TreeAsync(new("oak", new() { new("twig", new()) }))).Value.Children[0].Name, "twig");
        foreach (var id in new[] { 1, long.MaxValue - 1, long.MinValue }) Want((await guild.NextAsync(new(id))).Value.Id, id + 1);
        var odd = (await guild.ClassAsync(new(1, 2, true, "s", "t", 0))).Value;
        Want((odd.Class, odd.Class_, odd._2d, odd.ToString_, odd.AB), (1, 2, true, "s", "t"));
#if WRONG_METHOD
        await guild.LeaveAsync();
#elif MISSING_FIELD
        await guild.JoinAsync(new(name: "cy", motto: null));
#elif WRONG_TYPE
        await guild.TopAsync(new(n: "3"));
#elif WATCHED_WRITE
        guild.WatchGivePointsAsync(("bob", 1));
#endif
    }

    private static async Task RefusalsNameTheField(Guild guild)
    {
        Want(await Failure<TagalongException>(() => guild.JoinAsync(new("cy", null, new(), level: -5)), "bad argument: level: "), true);
        Want(await Failure<ArgumentException>(() => guild.TopAsync(new(double.NaN)), "finite"), true);
        // That method has no schema, so it gives back a tree that lacks a name.
        Want(await Failure<FormatException>(async () => _ = (await guild.TreeAsync(new("oak", new() { new(null!, new()) }))).Value, "children: name: expected a string"), true);
    }

    private static async Task AnyValueComesBack(Guild guild)
    {
        for (var i = 0; i < 200; i++)
        {
            var value = new List<object?> { MakeUp(0) };
            Want(AnyJson.Write((await guild.EchoAsync(value)).Value!), AnyJson.Write(value));
        }
    }

    private static void NoiseIsOnlyEverMalformed()
    {
        for (var i = 0; i < 20_000; i++)
        {
            var text = AnyJson.Write(MakeUp(0)!);
            Want(AnyJson.Write(AnyJson.Read<object>(text)), text);
            var at = Dice.Next(text.Length);
            Fails(text.Substring(0, at) + OneOf("", "\"", "\\", "\\u", "]", "}", ",", "-", "e999", "\0") + OneOf("", text.Substring(at + 1)));
        }
        Want(new[] { "", "[1,]", "[1 2]", "{\"a\"}", "{a:1}", "1 1", "\"\\x\"", new string('[', 100_000) }.All(Fails), true);

        static bool Fails(string text)
        {
            try
            {
                AnyJson.Read<object>(text);
                return false;
            }
            catch (FormatException)
            {
                return true;
            }
        }
    }

    private static void TimeDecoding()
    {
        IJson members = Codec.List(Guild.MembersResultItem.Codec);
        const string member = "{\"name\":\"ann\",\"rank\":\"chief\",\"level\":7,\"motto\":null,\"tags\":[\"a\",\"b\"],\"home\":{\"lat\":52.52,\"lon\":13.4}}";
        foreach (var size in new[] { 1, 2000 })
        {
            var (text, runs, clock) = ("[" + string.Join(",", Enumerable.Repeat(member, size)) + "]", 40_000 / size, Stopwatch.StartNew());
            for (var i = 0; i < runs; i++) Want(members.Read<List<Guild.MembersResultItem>>(text).Count, size);
            Console.WriteLine($"{text.Length} bytes are decoded in {clock.Elapsed.TotalMilliseconds * 1000 / runs:F0} microseconds");
        }
    }

    private static object? MakeUp(int depth) => Dice.Next(depth < 3 ? 8 : 6) switch
    {
        0 => OneOf<object?>(null, true, false),
        1 => OneOf(1e21, 9007199254740994.0, 5e-324, 0.1, double.MaxValue, Dice.Next() - 1e9),
        2 => (Dice.NextDouble() - 0.5) * Math.Pow(10, Dice.Next(-20, 30)),
        3 => OneOf(long.MinValue, long.MaxValue, (1L << 53) + 1),
        4 or 5 => Text(),
        6 => Enumerable.Range(0, Dice.Next(4)).Select(_ => MakeUp(depth + 1)).ToList(),
        _ => Enumerable.Range(0, Dice.Next(4)).Select(_ => Text()).Distinct().ToDictionary(key => key, _ => MakeUp(depth + 1)),
    };

    private static string Text() => string.Concat(Enumerable.Range(0, Dice.Next(3)).Select(_ => OneOf(Odd, "é", "😀", "\ud800", "\0", "\n", "\"", "\\", "\uffff", ",]}")));

    private static T OneOf<T>(params T[] all) => all[Dice.Next(all.Length)];

    private static void Want<T>(T got, T want)
    {
        if (!Equals(got, want)) throw new Exception($"got {got}; want {want}");
    }

    private static async Task<bool> Failure<T>(Func<Task> run, string detail) where T : Exception
    {
        try
        {
            await run();
            return false;
        }
        catch (T failure) when (failure.Message.Contains(detail))
        {
            return true;
        }
    }
}
