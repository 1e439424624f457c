using System;
using System.Collections.Generic;
using System.Linq;
using System.Threading;
using System.Threading.Tasks;

namespace Tagalong
{
    /// <summary>One player's session with a cluster: a socket to its entry, another to a standby, and what it has seen of each group.</summary>
    /// <remarks>Any thread may use it. Its tasks resume on the context that awaits them.</remarks>
    public sealed class Client : IAsyncDisposable
    {
        private const double TendEveryMs = 1000;
        private const double CloseWithinMs = 3000;

        private readonly Context context;
        private readonly Finder finder;
        private readonly Approaches approaches;
        private readonly Flusher flusher;
        private readonly IJson? json;
        private readonly Dictionary<(string, string), Names> names = new();
        private IDisposable? tending;

        private Client(ClientOptions options)
        {
            context = new Context(options);
            (finder, approaches, flusher, json) = (new(context, options.Urls), new(context), new(context), options.Json);
            context.Routes.Changed += approaches.EntriesChanged;
            context.Routes.Changed += () => context.Operations.ToList().ForEach(operation => operation.Step());
            context.Tokens.Renewed += token => context.Routes.Links.ToList().ForEach(link => link.Authenticate(token));
        }

        /// <summary>The entry that calls go to now, if any is connected.</summary>
        public string? Entry => context.Loop.Run(() =>
        {
            context.Routes.Heed();
            return context.Routes.Home?.Connection?.Node;
        });

        /// <summary>Counts the groups in which the player has made or seen a local write, and has yet to hear that it is saved.</summary>
        public int Unsaved => context.Loop.Run(() => context.Unsaved.Count);

        /// <summary>The cluster's clock.</summary>
        public DateTimeOffset Now => DateTimeOffset.FromUnixTimeMilliseconds((long)context.Loop.Run(() => context.Clock.Now));

        /// <summary>Finds the nearest entries and starts to connect to them. Calls may follow at once.</summary>
        public static Task<Client> ConnectAsync(ClientOptions options, CancellationToken cancellationToken = default)
        {
            var client = new Client(options);
            return client.context.Loop.Run(async () =>
            {
                try
                {
                    await Loop.Within(client.finder.Search(options.Position), cancellationToken);
                }
                catch
                {
                    client.context.Routes.Close();
                    throw;
                }
                client.Tend();
                return client;
            });
        }

        /// <summary>Gives this player's view of a group.</summary>
        public Group Group(string function, string group) => new(context, approaches, json, function, group);

        /// <summary>Attaches to the entries nearest a position, and waits until calls go there. Call it with every fix: it asks the cluster only every 100 m.</summary>
        public Task MoveToAsync(Position position, CancellationToken cancellationToken = default) => context.Loop.Run(async () =>
        {
            if (context.Closing) throw TagalongException.Closed();
            await Loop.Within(finder.Search(position), cancellationToken);
            await Loop.Within(context.Routes.Arrived(), cancellationToken);
        });

        /// <summary>Names the entry, a standby and any spares. The last entry serves until the new one is connected.</summary>
        public void SetEntries(params Entry[] entries) => context.Loop.Run(() => finder.Use(entries));

        /// <summary>Brings all the strict groups that are named for a player to this client's entry. Call it once, when the app opens.</summary>
        public void Here(string player) => context.Loop.Run(() => approaches.Here(Tagalong.Group.CheckName("player", player)));

        /// <summary>
        /// Keeps spare names for a function's groups from now on, and renews them as the player moves.
        /// Each begins with the prefix: a player's own groups need one that begins with its ID and a slash.
        /// </summary>
        public Names Names(string function, string prefix = "") => context.Loop.Run(() =>
        {
            var key = (Tagalong.Group.CheckName("function", function), Tagalong.Group.CheckName("group", prefix));
            if (!names.TryGetValue(key, out var spare)) names[key] = spare = new Names(context, function, prefix);
            spare.Tend();
            return spare;
        });

        /// <summary>
        /// Waits until the local writes that the player has started or seen so far are saved.
        /// Throws session_lost, and names the groups, if any has been lost or given up, and no flush had said so when this one began.
        /// </summary>
        public Task FlushAsync(CancellationToken cancellationToken = default) => context.Loop.Run(async () =>
        {
            var takeLosses = flusher.WatchLosses();
            var failure = await flusher.AwaitWrites(cancellationToken) ?? await flusher.FlushAll(cancellationToken);
            if ((takeLosses() ?? failure) is { } error) throw error.For(cancellationToken);
        });

        /// <summary>Fails the calls in flight, ends the watches, and flushes for up to 3 s. It never throws.</summary>
        public Task<Closed> CloseAsync() => context.Loop.Run(async () =>
        {
            var takeLosses = flusher.WatchLosses();
            context.Closing = true;
            foreach (var operation in context.Operations.Where(operation => !operation.Flushes).ToList()) operation.Fail(TagalongException.Closed());
            if (context.Unsaved.Count > 0) await context.Loop.AtMost(CloseWithinMs, flusher.FlushAll(default));
            context.Closed = true;
            foreach (var operation in context.Operations.ToList()) operation.Fail(TagalongException.Closed());
            tending?.Dispose();
            context.Routes.Close();
            return new Closed(context.Unsaved.ConvertAll(past => new UnsavedWrite(past.Name, past.Seen)), takeLosses());
        });

        /// <summary>Closes the client. Only <see cref="CloseAsync"/> tells what was left unsaved.</summary>
        public ValueTask DisposeAsync() => new(CloseAsync());

        private void Tend()
        {
            tending = context.Loop.After(TendEveryMs, Tend);
            context.Tokens.RenewIfDue(context.Clock.Now);
            foreach (var connection in context.Routes.Connections) connection.KeepAlive();
            if (approaches.ReminderDue || !context.Routes.Unheeded) context.Routes.Steer();
            if (approaches.ReminderDue) approaches.Remind(arriving: false);
            finder.SearchAgainIfLost();
            foreach (var spare in names.Values) spare.Tend();
        }
    }
}
