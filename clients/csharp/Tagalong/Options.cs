using System;
using System.Collections.Generic;
using System.Threading;
using System.Threading.Tasks;

namespace Tagalong
{
    /// <summary>How to reach a cluster.</summary>
    public sealed class ClientOptions
    {
        /// <summary>Any nodes of the cluster. They are asked which entries to use. The admin token goes to these alone.</summary>
        public IList<string> Urls { get; set; } = new List<string>();

        /// <summary>A token that never changes.</summary>
        public string? Token { get; set; }

        /// <summary>
        /// Asked at first, before its last token expires, and when one is refused. All its tokens must name the same player.
        /// It is called on the synchronization context on which the client was connected: in Unity, the main thread.
        /// </summary>
        public Func<CancellationToken, Task<string>>? TokenSource { get; set; }

        /// <summary>Where the player is. Without it, the client starts at the first node to answer.</summary>
        public Position? Position { get; set; }

        /// <summary>Without it, arguments and results can only be bytes.</summary>
        public IJson? Json { get; set; }

        /// <summary>The sockets, timers and clocks.</summary>
        public IPlatform Platform { get; set; } = new DotNetPlatform();
    }

    /// <summary>How to make one call.</summary>
    public sealed class CallOptions
    {
        /// <summary>
        /// Makes a write apply at most once. Leave it out, unless this repeats an earlier call.
        /// That call may count, so any error but a conflict is then <see cref="TagalongException.MaybeApplied"/>.
        /// </summary>
        public string? Id { get; set; }

        /// <summary>For all attempts together. <see cref="System.Threading.Timeout.InfiniteTimeSpan"/> sets no limit.</summary>
        public TimeSpan Timeout { get; set; } = TimeSpan.FromSeconds(5);

        /// <summary>Lets a write overtake, and be overtaken by, the client's others to its group. One that is held up then delays no other.</summary>
        public bool Unordered { get; set; }

        internal double TimeoutMs => Timeout == System.Threading.Timeout.InfiniteTimeSpan ? double.PositiveInfinity : Timeout.TotalMilliseconds;
    }

    /// <summary>A place on the Earth, in degrees.</summary>
    public readonly struct Position
    {
        /// <summary>Throws if there is no such place.</summary>
        public Position(double lat, double lon) => (Lat, Lon) = Math.Abs(lat) <= 90 && Math.Abs(lon) <= 180
            ? (lat, lon)
            : throw new TagalongException(ErrorCode.BadRequest, "lat must be within ±90, and lon within ±180");

        /// <summary>North of the equator.</summary>
        public double Lat { get; }

        /// <summary>East of Greenwich.</summary>
        public double Lon { get; }

        /// <summary>Good for the short distances that it is used for.</summary>
        internal double MetresTo(Position other) =>
            111_195 * Math.Sqrt(Math.Pow(Lat - other.Lat, 2) + Math.Pow((Lon - other.Lon) * Math.Cos(Lat * Math.PI / 180), 2));
    }

    /// <summary>A node to attach to.</summary>
    public sealed class Entry
    {
        /// <summary>Throws unless the URL is http or https.</summary>
        public Entry(string url, string name = "") => (Url, Name) = (Web.CleanUrl(url), name);

        /// <summary>Where it takes calls.</summary>
        public string Url { get; }

        /// <summary>Lets a standby report on the entry before it has ever answered.</summary>
        public string Name { get; }
    }
}
