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
        private readonly Saver saver;
        private readonly IJson? json;
        private readonly Dictionary<(string, string), Names> names = new();
        private IDisposable? tending;

        private Client(ClientOptions options)
        {
            context = new Context(options);
            (finder, approaches, saver, json) = (new(context, options.Urls), new(context), new(context), options.Json);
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

        /// <summary>How many writes are so far held only by a cut-off site and this client.</summary>
        public int Unsaved => context.Loop.Run(() => context.Unsaved);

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

        /// <summary>Waits until no write is unsaved. Throws if any was refused for good when sent again, and names them all.</summary>
        public Task FlushAsync(CancellationToken cancellationToken = default) => context.Loop.Run(async () =>
        {
            await saver.Saved(cancellationToken);
            if (saver.TakeRefusal() is { } refusal) throw refusal;
            if (context.Unsaved == 0) return;
            var unsaved = new TagalongException(ErrorCode.Cancelled, $"{context.Unsaved} writes are saved only at a cut-off site", maybeApplied: true);
            throw cancellationToken.IsCancellationRequested ? new OperationCanceledException(unsaved.Message, unsaved, cancellationToken) : (Exception)unsaved;
        });

        /// <summary>Fails the calls in flight, ends the watches, and tries for up to 3 s to save what is unsaved. It never throws.</summary>
        public Task<Closed> CloseAsync() => context.Loop.Run(async () =>
        {
            context.Closing = true;
            foreach (var operation in context.Operations.ToList()) operation.Fail(TagalongException.Closed());
            if (context.Unsaved > 0) await context.Loop.AtMost(CloseWithinMs, saver.Saved(default));
            tending?.Dispose();
            context.Routes.Close();
            saver.Stop();
            foreach (var past in context.Pasts.Values) past.TakeInResent();
            var unsaved = context.Pasts.Values.SelectMany(
                past => past.Kept.Writes,
                (past, write) => new UnsavedWrite(write.Request with { Session = past.Kept.SessionOf(write) }));
            return new Closed(unsaved.ToList(), saver.TakeRefusal());
        });

        /// <summary>Closes the client. Only <see cref="CloseAsync"/> tells what was left unsaved.</summary>
        public ValueTask DisposeAsync() => new(CloseAsync());

        private void Tend()
        {
            tending = context.Loop.After(TendEveryMs, Tend);
            context.Tokens.RenewIfDue(context.Clock.Now);
            foreach (var connection in context.Routes.Connections) connection.KeepAlive();
            if (approaches.ReminderDue || !context.Routes.Unheeded) context.Routes.Steer();
            saver.Resend();
            if (approaches.ReminderDue) approaches.Remind(arriving: false);
            finder.SearchAgainIfLost();
            foreach (var spare in names.Values) spare.Tend();
        }
    }
}
