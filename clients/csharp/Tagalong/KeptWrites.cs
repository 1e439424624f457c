using System;
using System.Collections.Generic;
using System.Linq;
using System.Runtime.CompilerServices;
using System.Threading.Tasks;

namespace Tagalong
{
    /// <summary>A group's writes that a cut-off site acknowledged alone, and that would be lost with that site's disk.</summary>
    internal sealed class KeptWrites
    {
        private const double ResendWithinMs = 1000;
        private const int MaxReceipts = 8;

        private readonly Past past;
        private readonly Tokens tokens;
        private readonly Dictionary<Connection, Task<TagalongException?>> passes = new();

        public KeptWrites(Past past, Tokens tokens) => (this.past, this.tokens) = (past, tokens);

        /// <summary>In the order of their calls.</summary>
        public List<Write> Writes { get; } = new();

        /// <summary>Of the writes that were refused when sent again, until a flush has reported them.</summary>
        public List<TagalongException> Refusals { get; } = new();

        /// <summary>Where they were last sent again.</summary>
        public Link? TriedAt { get; private set; }

        /// <summary>Whether a call on this connection would see them all.</summary>
        public bool AreHeldBy(Connection connection) => Writes.TrueForAll(write => write.TokenAt(connection) != null);

        /// <summary>Whether the session rests on this connection's local answer to a write.</summary>
        public bool RestsOn(string id, Connection connection) => Find(id)?.LastAt == connection;

        public void Keep(Request sent, Answer local, Connection connection, Origin origin)
        {
            var write = Find(sent.Id);
            if (write == null)
            {
                var session = Session.Join(past.Handover.CausesOf(sent), origin.Follows);
                write = new Write(sent with { Session = session, TimeoutMs = ResendWithinMs, FreshId = false, Order = null }, origin.Serial);
                // Unordered writes may be answered in another order than their calls.
                Writes.Insert(Writes.Count(other => other.Serial <= origin.Serial), write);
            }
            write.LastAt = connection;
            if (write.TokenAt(connection) != null) return;
            write.HeldBy.Add(connection, local.Session);
            // Two for each node are enough: a site gives the same run on each new connection, unless it has lost its disk.
            var (first, last) = (write.Receipts.FindIndex(r => r.Node == local.Node), write.Receipts.FindLastIndex(r => r.Node == local.Node));
            if (last > first) write.Receipts[last] = (local.Node, local.Session);
            else if (write.Receipts.Count < MaxReceipts) write.Receipts.Add((local.Node, local.Session));
        }

        /// <summary>Gives the text that hands a write over.</summary>
        public string SessionOf(Write write)
        {
            var own = Session.Join(write.Request.Session, Session.Receipts(write.Receipts.Select(receipt => receipt.Token)));
            return Session.Join(Handover.TextOf(write.Request.Id, own), Writes[0].Request.Session);
        }

        /// <summary>Has them sent again before the next call, wherever that goes.</summary>
        public void Doubt()
        {
            foreach (var write in Writes) (write.HeldBy, write.LastAt) = (new(), null);
        }

        /// <summary>Sends them again, in order, unless that is under way. Gives the error that stopped it.</summary>
        public Task<TagalongException?> Resend(Link link, Connection connection)
        {
            TriedAt = link;
            return passes.TryGetValue(connection, out var pass) ? pass : passes[connection] = PassOnce();

            async Task<TagalongException?> PassOnce()
            {
                await Task.Yield();
                var error = await Pass(link, connection);
                passes.Remove(connection);
                if (error == null) past.Mendings++;
                return error;
            }
        }

        private Write? Find(string id) => Writes.Find(write => write.Request.Id == id);

        private async Task<TagalongException?> Pass(Link link, Connection connection)
        {
            // It goes on from where the last pass has stopped. If the connection holds them all, it asks whether they are saved by now.
            var from = Math.Max(Writes.FindIndex(write => write.TokenAt(connection) == null), 0);
            // Each write carries the token of the one before, which keeps their order.
            var previous = from > 0 ? Writes[from - 1].TokenAt(connection)! : "";
            foreach (var write in Writes.Skip(from).ToList())
            {
                var (request, answer) = await SendAgain(write, previous, link, connection);
                if (!Writes.Contains(write)) break; // a pass on another connection has got there first
                if (answer.Error is { } error)
                {
                    if (tokens.Curable(error) || error.Code == ErrorCode.Unauthenticated) return error;
                    var which = $"write {request.Id} to {request.Name.Function}/{request.Name.Group}";
                    Refusals.Add(new(error.Code, $"{which}, saved only locally, was refused when sent again: {error.Detail}", true, request.Id));
                    // If the first site's disk survives, it counts all the same, so the next write must follow that run.
                    Drop(write, write.Receipts.Select(receipt => receipt.Token).Aggregate(write.Request.Session, Session.Join));
                    continue;
                }
                previous = answer.Session;
                if (past.SetsAside(request, answer, link, write.Serial))
                {
                    Drop(write, "");
                    continue;
                }
                past.Absorb(request, answer, link, connection, new Origin(write.Serial));
                if (answer.Saved != Saved.Local) Drop(write, answer.Session);
                else if (AreHeldBy(connection)) break;
            }
            return null;
        }

        /// <summary>A later pass will begin without this write, so the next one takes over what it must follow.</summary>
        private void Drop(Write write, string session)
        {
            var index = Writes.IndexOf(write);
            Writes.RemoveAt(index);
            if (Writes.ElementAtOrDefault(index) is { } next) next.Request = next.Request with { Session = Session.Join(next.Request.Session, session) };
        }

        private async Task<(Request, Answer)> SendAgain(Write write, string previous, Link link, Connection connection)
        {
            var session = Session.Join(past.SessionAt(link, write.Request.Session), previous);
            var request = write.Request with { Session = string.Join(",", write.Receipts.Select(receipt => $"~{receipt.Token}").Prepend(session)) };
            var answer = await connection.Call(request);
            if (answer is { Error: null, Saved: Saved.None }) return (request, Answer.Of(new(ErrorCode.NotFound, "a deploy has made its method a read")));
            if (!answer.SessionLost || answer.Session == session) return (request, answer);
            // What it had seen is gone, but the write itself must not be.
            if (!past.TakeInResent()) write.Request = write.Request with { Session = answer.Session };
            return await SendAgain(write, "", link, connection);
        }

        internal sealed class Write
        {
            public Write(Request request, long serial) => (Request, Serial) = (request, serial);

            /// <summary>With the session that it depends on.</summary>
            public Request Request { get; set; }

            public long Serial { get; }

            /// <summary>The tokens of its local answers. Sent with it, they let the new answer stand in for those in the session.</summary>
            public List<(string Node, string Token)> Receipts { get; } = new();

            /// <summary>With the token of its first answer on each.</summary>
            public ConditionalWeakTable<Connection, string> HeldBy { get; set; } = new();

            public Connection? LastAt { get; set; }

            public string? TokenAt(Connection connection) => HeldBy.TryGetValue(connection, out var token) ? token : null;
        }
    }
}
