using System;
using System.Collections.Generic;
using System.Globalization;
using System.IO;
using System.Linq;
using System.Text;
using System.Threading;
using System.Threading.Tasks;
using Tagalong;

/// <summary>What is C#'s own, and so is beyond the conformance suite. There is no test framework without NuGet.</summary>
internal static class Tests
{
    private static int Main()
    {
        var onADevice = new Func<Device, Task>[]
        {
            TheProgramRunsOnlyOnItsOwnContext, ACancelledCallSaysWhetherItMayCount, AWatchEndsWithItsReader, ValuesGoThroughTheProgramsJson,
            ACallOwnsItsArgument, BadInputIsRefusedUnsent, IdsFollowTheClusterWhenTheDateIsSet, APongFromBeforeASleepSetsNoClock,
            PositionsAreWrittenAlikeInEveryCulture, AClosedClientLeavesNothingRunning,
        };
        var plain = new Action[] { ThreadsMayShareAClient, RecordsSurviveAnyCutting, NoiseIsOnlyEverMalformed };
        var failures = onADevice.Count(test => Fails(test.Method.Name, () => new Device().Run(test))) + plain.Count(test => Fails(test.Method.Name, test));
        Console.WriteLine($"{onADevice.Length + plain.Length - failures} passed, {failures} failed");
        return failures;
    }

    private static async Task TheProgramRunsOnlyOnItsOwnContext(Device device)
    {
        var contexts = new List<SynchronizationContext?>();
        var options = Options(device);
        (options.Token, options.TokenSource) = (null, async _ =>
        {
            contexts.Add(SynchronizationContext.Current);
            await device.Wait(1);
            return "token\r\n";
        });
        var group = (await Client.ConnectAsync(options)).Group("f", "g");
        await group.CallAsync("put");
        contexts.Add(SynchronizationContext.Current);
        await foreach (var _ in group.WatchAsync("get"))
        {
            contexts.Add(SynchronizationContext.Current);
            break;
        }
        Equal(contexts.Count(context => context == device), 3);
    }

    private static async Task ACancelledCallSaysWhetherItMayCount(Device device)
    {
        var (group, socket) = await Connected(device);
        var unsent = await Throws<OperationCanceledException>(() => group.CallAsync("put", cancellationToken: new CancellationToken(true)));
        Equal(unsent.InnerException is TagalongException { MaybeApplied: false, Id: null }, true);

        socket.Holding = true;
        using var stop = new CancellationTokenSource();
        var call = group.CallAsync("put", null, new CallOptions { Timeout = Timeout.InfiniteTimeSpan }, stop.Token);
        stop.Cancel();
        var sent = await Throws<OperationCanceledException>(() => call);
        Equal((call.IsCanceled, sent.CancellationToken), (true, stop.Token));
        Equal(sent.InnerException is TagalongException { MaybeApplied: true } error ? error.Id : null, socket.Calls.Last().Id);
    }

    private static async Task AWatchEndsWithItsReader(Device device)
    {
        var (group, socket) = await Connected(device);
        await foreach (var _ in group.WatchAsync("get")) break;
        Equal(socket.Cancels, 1);
        using var stop = new CancellationTokenSource();
        await Throws<OperationCanceledException>(async () =>
        {
            await foreach (var _ in group.WatchAsync("get").WithCancellation(stop.Token)) stop.Cancel();
        });
        Equal(socket.Cancels, 2);
    }

    private static async Task ValuesGoThroughTheProgramsJson(Device device)
    {
        var (plain, socket) = await Connected(device);
        await Throws<InvalidOperationException>(() => plain.CallAsync<int>("put"));
        Equal(socket.Calls.Count, 1);

        var options = Options(device);
        options.Json = new Numbers();
        var group = (await Client.ConnectAsync(options)).Group("f", "g");
        var reply = await group.CallAsync<long>("put", long.MaxValue);
        Equal((reply.Value, reply.Version, reply.Saved), (long.MaxValue, ulong.MaxValue, Saved.Yes));
        var misshapen = await group.CallAsync<long>("put");
        Equal(misshapen.Text, "{}");
        await Throws<FormatException>(() => Task.FromResult(misshapen.Value));
    }

    private static async Task ACallOwnsItsArgument(Device device)
    {
        var (group, socket) = await Connected(device);
        socket.Holding = true;
        var bytes = Encoding.UTF8.GetBytes("alice");
        var call = group.CallAsync("put", bytes);
        bytes[0] = (byte)'m';
        socket.Dispose();
        Equal(((await call).Text, (await call).Attempts), ("alice", 2));
    }

    private static async Task BadInputIsRefusedUnsent(Device device)
    {
        var (group, socket) = await Connected(device);
        foreach (var (code, use) in new (string, Func<Task>)[]
        {
            (ErrorCode.BadRequest, () => group.CallAsync("\uD800")),
            (ErrorCode.BadRequest, () => group.CallAsync(new string('é', 257))),
            (ErrorCode.BadRequest, () => group.CallAsync("put", null, new CallOptions { Id = "😀".Substring(0, 1) })),
            (ErrorCode.TooLarge, () => group.CallAsync("put", null, new CallOptions { Id = new string('x', 9000) })),
            (ErrorCode.TooLarge, () => group.CallAsync("put", new byte[(1 << 20) + 1])),
            (ErrorCode.BadRequest, () => Task.FromResult(new Position(double.NaN, 0))),
            (ErrorCode.BadRequest, () => Client.ConnectAsync(new ClientOptions { Urls = { "localhost:80" }, Token = "token" })),
            (ErrorCode.BadRequest, () => Client.ConnectAsync(new ClientOptions { Token = "token" })),
            (ErrorCode.Unauthenticated, () => Client.ConnectAsync(new ClientOptions { Urls = { "http://a.test" }, Platform = device })),
        })
        {
            var error = await Throws<TagalongException>(use);
            Equal((error.Code, error.MaybeApplied), (code, false));
        }
        Equal(socket.Calls.Count, 1);

        var options = Options(device);
        (options.Token, options.TokenSource) = (null, _ => throw new IOException("the login is down"));
        Equal((await Throws<TagalongException>(() => Client.ConnectAsync(options))).Detail, "there is no token: the login is down");
    }

    private static async Task IdsFollowTheClusterWhenTheDateIsSet(Device device)
    {
        var (group, socket) = await Connected(device);
        device.DateError += TimeSpan.FromDays(1);
        await group.CallAsync("put");
        Equal((socket.Calls.Count, SecondsOut(device, socket.Calls[1].Id)), (2, 0));
    }

    private static async Task APongFromBeforeASleepSetsNoClock(Device device)
    {
        var (group, socket) = await Connected(device);
        socket.Holding = true;
        await device.Wait(16); // until it has sent its keep-alive
        device.ClusterTime += TimeSpan.FromMinutes(10); // a sleep, which its uptime leaves out
        socket.Release();
        await device.Wait(0);
        await group.CallAsync("put");
        Equal((socket.Calls.Count, SecondsOut(device, socket.Calls[1].Id)), (2, 0));
    }

    private static async Task PositionsAreWrittenAlikeInEveryCulture(Device device)
    {
        var commas = (CultureInfo)CultureInfo.InvariantCulture.Clone();
        (commas.NumberFormat.NumberDecimalSeparator, commas.NumberFormat.NegativeSign) = (",", "−");
        CultureInfo.CurrentCulture = commas;
        var client = await Client.ConnectAsync(Options(device));
        await client.MoveToAsync(new Position(52.5, -13.4));
        await client.MoveToAsync(new Position(52.5005, -13.4)); // too near to ask again
        Equal(string.Join(" ", device.Requests.Select(url => url.Query)), " ?lat=52.500000&lon=-13.400000");
    }

    private static async Task AClosedClientLeavesNothingRunning(Device device)
    {
        var client = await Client.ConnectAsync(Options(device));
        var results = 0;
        await foreach (var _ in client.Group("f", "g").WatchAsync("get"))
        {
            results++;
            await client.DisposeAsync();
        }
        await device.Wait(1);
        Equal((results, device.Timers, device.Sockets.Count(socket => !socket.Disposed)), (1, 0, 0));
    }

    // A cancellation that races with its call's end must not deadlock.
    private static void ThreadsMayShareAClient()
    {
        var platform = new Threaded();
        var group = Client.ConnectAsync(Options(platform)).Result.Group("f", "g");
        var threads = Enumerable.Range(0, 4).Select(thread => Task.Run(async () =>
        {
            for (var i = 0; i < 500; i++)
            {
                using var stop = new CancellationTokenSource();
                var raced = group.CallAsync("put", null, new CallOptions { Unordered = true, Timeout = Timeout.InfiniteTimeSpan }, stop.Token);
                var kept = group.CallAsync("put", Encoding.UTF8.GetBytes($"{thread} {i}"), new CallOptions { Timeout = Timeout.InfiniteTimeSpan });
                stop.Cancel();
                await Task.WhenAny(raced);
                Equal((await kept).Text, $"{thread} {i}");
            }
        }));
        Equal(Task.WhenAll(threads).Wait(TimeSpan.FromMinutes(2)), true);
    }

    private static void RecordsSurviveAnyCutting()
    {
        for (var seed = 0; seed < 200; seed++)
        {
            var random = new Random(seed);
            var sent = Enumerable.Range(0, 10).Select(_ => ((byte)random.Next(256), ulong.MaxValue >> random.Next(64), new string('é', random.Next(1 << random.Next(17))))).ToList();
            var heard = new List<(byte, ulong, string)>();
            Feed(sent.SelectMany(r => new RecordWriter().Number(r.Item2).Text(r.Item3).As(r.Item1)).ToArray(), random, (type, r) => heard.Add((type, r.Number(), r.Text())));
            Equal((seed, heard.SequenceEqual(sent)), (seed, true));
        }
    }

    private static void NoiseIsOnlyEverMalformed()
    {
        var (random, malformed) = (new Random(1), 0);
        for (var i = 0; i < 20_000; i++)
        {
            var noise = Enumerable.Range(0, random.Next(60)).Select(_ => (byte)(random.Next(3) == 0 ? 255 - random.Next(2) * random.Next(128) : random.Next(1 << random.Next(6)))).ToArray();
            try
            {
                Feed(noise, random, (type, r) => _ = type % 2 == 0 ? Records.ReadResult(r) : Records.ReadError(r));
            }
            catch (InvalidDataException)
            {
                malformed++;
            }
        }
        Equal(malformed > 0, true);
    }

    private static void Feed(byte[] bytes, Random random, Action<byte, RecordReader> hear)
    {
        var inbox = new Inbox();
        for (int at = 0, count; at < bytes.Length; at += count)
        {
            count = Math.Min(Math.Min(1 + random.Next(1 << random.Next(16)), inbox.Room.Count), bytes.Length - at);
            Array.Copy(bytes, at, inbox.Room.Array!, inbox.Room.Offset, count);
            inbox.Add(count, hear);
        }
    }

    private static ClientOptions Options(IPlatform platform) => new() { Urls = { "http://a.test" }, Token = "token", Platform = platform };

    /// <summary>Gives a group that has answered one call.</summary>
    private static async Task<(Group, EchoSocket)> Connected(Device device)
    {
        var group = (await Client.ConnectAsync(Options(device))).Group("f", "g");
        await group.CallAsync("put");
        return (group, device.Sockets.Single());
    }

    private static long SecondsOut(Device device, string id) =>
        (device.ClusterTime.ToUnixTimeMilliseconds() - Convert.ToInt64(id.Replace("-", "").Substring(0, 12), 16)) / 1000;

    private static void Equal<T>(T got, T want)
    {
        if (!EqualityComparer<T>.Default.Equals(got, want)) throw new Exception($"got {got}, want {want}");
    }

    private static async Task<T> Throws<T>(Func<Task> use) where T : Exception
    {
        try
        {
            await use();
        }
        catch (T thrown)
        {
            return thrown;
        }
        throw new Exception($"no {typeof(T).Name} was thrown");
    }

    private static bool Fails(string name, Action test)
    {
        try
        {
            test();
            return false;
        }
        catch (Exception failure)
        {
            Console.WriteLine($"FAIL {name}: {failure}");
            return true;
        }
    }

    private sealed class Numbers : IJson
    {
        public string Write(object value) => Convert.ToString(value, CultureInfo.InvariantCulture)!;

        public T Read<T>(string json) => (T)Convert.ChangeType(json, typeof(T), CultureInfo.InvariantCulture);
    }

    private sealed class Threaded : DotNetPlatform
    {
        public override Task<ISocket> ConnectAsync(Uri url, string subprotocol, CancellationToken cancellationToken) =>
            Task.FromResult<ISocket>(new EchoSocket(() => Date));

        public override Task<(int Status, byte[] Body)> RequestAsync(Uri url, string token, byte[]? body, CancellationToken cancellationToken) => EchoSocket.Entries;
    }
}
