using System;
using System.Globalization;
using System.IO;
using System.Linq;
using System.Runtime.Serialization;
using System.Runtime.Serialization.Json;
using System.Text;
using System.Threading.Tasks;
using Tagalong;

/// <summary>A player who walks in a straight line, scores a point at each step, and watches the team's score.</summary>
internal static class Walker
{
    private const int Steps = 10;

    private static async Task<int> Main(string[] args)
    {
        if (args.Length != 4)
        {
            Console.Error.WriteLine("usage: walker URL TOKEN FROM_LAT,LON TO_LAT,LON");
            return 2;
        }
        try
        {
            var (from, to) = (Place(args[2]), Place(args[3]));
            await using var client = await Client.ConnectAsync(new ClientOptions { Urls = { args[0] }, Token = args[1], Position = from, Json = new Json() });
            var team = client.Group("score", await client.Names("score").NextAsync());
            var cheering = Cheer(team);
            await Walk(client, team, from, to);
            await cheering;
            return 0;
        }
        catch (Exception error) when (error is TagalongException or FormatException)
        {
            Console.Error.WriteLine(error.Message);
            return 1;
        }
    }

    private static async Task Walk(Client client, Group team, Position from, Position to)
    {
        for (var step = 1; step <= Steps; step++)
        {
            var share = (step - 1.0) / (Steps - 1);
            await client.MoveToAsync(new Position(from.Lat + share * (to.Lat - from.Lat), from.Lon + share * (to.Lon - from.Lon)));
            var reply = await team.CallAsync<Score>("add", new Points { N = 1 }, new CallOptions { Timeout = TimeSpan.FromMinutes(1) });
            Console.WriteLine($"step {step}: {reply.Entry} answers that the team has {reply.Value.Total}");
            await Task.Delay(200);
        }
    }

    private static async Task Cheer(Group team)
    {
        await foreach (var reply in team.WatchAsync<Score>("get"))
        {
            Console.WriteLine($"the watch shows {reply.Value.Total}");
            if (reply.Value.Total == Steps) break;
        }
    }

    private static Position Place(string text) => text.Split(',').Select(part => double.Parse(part, CultureInfo.InvariantCulture)).ToArray() is { Length: 2 } degrees
        ? new Position(degrees[0], degrees[1])
        : throw new FormatException($"\"{text}\" is not LAT,LON");

    [DataContract]
    private sealed class Points
    {
        [DataMember(Name = "n")] public long N { get; set; }
    }

    [DataContract]
    private sealed class Score
    {
        [DataMember(Name = "total")] public long Total { get; set; }
    }

    /// <summary>Any library will do. This one comes with both .NET and Mono.</summary>
    private sealed class Json : IJson
    {
        public string Write(object value)
        {
            using var bytes = new MemoryStream();
            new DataContractJsonSerializer(value.GetType()).WriteObject(bytes, value);
            return Encoding.UTF8.GetString(bytes.ToArray());
        }

        public T Read<T>(string json) => (T)new DataContractJsonSerializer(typeof(T)).ReadObject(new MemoryStream(Encoding.UTF8.GetBytes(json)))!;
    }
}
