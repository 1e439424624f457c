using System;
using System.Collections.Generic;
using System.IO;
using System.Linq;
using System.Text;

namespace Tagalong
{
    internal sealed record GroupName(string Function, string Group);

    /// <summary>A write's place among the client's writes to its group. Unsure says that its method may be a read, and NeverSure that all attempts have said so.</summary>
    internal sealed record Order(ulong Nonce, bool Firm, bool Unsure, bool NeverSure, bool GivenUp, bool CallOff, IReadOnlyList<(string Id, ulong Nonce)> After, IReadOnlyList<string> Stops);

    /// <summary>A Call or a Watch record.</summary>
    internal sealed record Request(GroupName Name, string Method, byte[] Argument, string Session)
    {
        public string Id { get; init; } = "";
        /// <summary>No earlier attempt under the ID can have written.</summary>
        public bool FreshId { get; init; }
        public double TimeoutMs { get; init; }
        /// <summary>Has the owner give a watch's first result, since a copy may be behind what the watch has shown.</summary>
        public bool Resumed { get; init; }
        public Order? Order { get; init; }
        /// <summary>Has a call with no order refused if its method writes.</summary>
        public bool AsRead { get; init; }
        /// <summary>Asks the owner for a stamp above those of the write's keys.</summary>
        public bool Raise { get; init; }
        /// <summary>On the cluster's clock.</summary>
        public double SentMs { get; init; }
    }

    /// <summary>A Result, an Error, or the client's own word that neither will come.</summary>
    internal sealed record Answer
    {
        public TagalongException? Error { get; init; }
        /// <summary>An entry's Error may show the group's state, as a Result does.</summary>
        public bool FromEntry { get; init; }
        public Consistency? Level { get; init; }
        /// <summary>After session_lost, the session without what is gone.</summary>
        public string Session { get; init; } = "";
        public Saved Saved { get; init; }
        public Detours Path { get; init; }
        public bool Created { get; init; }
        public ulong Epoch { get; init; }
        public ulong Version { get; init; }
        public ulong FunctionVersion { get; init; }
        public string Node { get; init; } = "";
        public byte[] Bytes { get; init; } = Array.Empty<byte>();
        /// <summary>After stale_id, the date of the stamp that is higher.</summary>
        public double StampMs { get; init; }

        public bool SessionLost => FromEntry && Error?.Code == ErrorCode.SessionLost;

        public static Answer Of(TagalongException error) => new() { Error = error };
    }

    /// <summary>The records of docs/internals/websocket.md.</summary>
    internal static class Records
    {
        public const string Subprotocol = "tagalong.v1";
        public const byte Call = 2, Watch = 3, Welcome = 129, Result = 130, Error = 131, Health = 132, Pong = 133, Divert = 134, Progress = 135, Delta = 136;
        /// <summary>Bounds a result that a Delta starts from or gives.</summary>
        public const int MaxDeltaBytes = 64 << 10;

        /// <summary>Asks to be told of a long message's progress, and takes the entry's in pieces.</summary>
        public static byte[] Auth(string token) => new RecordWriter().Text(token).Flag(true).Flag(true).Flag(true).As(1);

        public static byte[] Cancel(ulong tag) => new RecordWriter().Number(tag).As(4);

        public static byte[] Approach(bool arriving, GroupName name, string session) =>
            new RecordWriter().Flag(arriving).Text(name.Function).Text(name.Group).Text(session).As(5);

        public static byte[] Observe(string node) => new RecordWriter().Text(node).As(6);

        public static byte[] Ping(ulong tag) => new RecordWriter().Number(tag).As(7);

        public static byte[] Lookout(bool lookout) => new RecordWriter().Flag(lookout).As(8);

        public static byte[] Ask(byte type, ulong tag, Request r)
        {
            var w = new RecordWriter().Number(tag).Number((ulong)Math.Ceiling(r.TimeoutMs))
                .Text(r.Name.Function).Text(r.Name.Group).Text(r.Method).Text(r.Id).Text(r.Session).Bytes(r.Argument)
                .Flag(r.FreshId).Number((ulong)r.SentMs).Flag(r.Resumed);
            if (r.Order is { } order) WriteOrder(w, order);
            else w.Number(0).Flag(r.AsRead);
            if (!r.Raise && r.Order?.Stops.Count is null or 0) return w.As(type);
            w.Flag(false).Flag(false); // "bulk" and "timed"
            if (r.Order?.Stops is { } stops)
            {
                w.Number((ulong)stops.Count);
                foreach (var id in stops) w.Text(id);
            }
            return w.Flag(r.Raise).As(type);
        }

        /// <summary>With a basis, it reads a Delta.</summary>
        public static Answer ReadResult(RecordReader r, Answer? basis = null) => new()
        {
            FromEntry = true,
            Level = ReadLevel(r),
            Saved = (Saved)r.Number(),
            Path = (Detours)r.Number(),
            Created = r.Flag(),
            Epoch = r.Number(),
            Version = r.Number(),
            FunctionVersion = r.Number(),
            Node = r.Text(),
            Session = basis == null ? r.Text() : Encoding.UTF8.GetString(Patch(Encoding.UTF8.GetBytes(basis.Session), new(r.Bytes()))),
            Bytes = basis == null ? r.Bytes().ToArray() : Patch(basis.Bytes, new(r.Bytes())),
        };

        private static byte[] Patch(byte[] old, RecordReader edits)
        {
            var next = new MemoryStream(old.Length);
            while (!edits.Done)
            {
                next.Write(edits.Bytes());
                var from = new RecordReader(old);
                from.Take(edits.Number());
                next.Write(from.Take(edits.Number()));
                if (next.Length > MaxDeltaBytes) throw new InvalidDataException("a delta gives too much");
            }
            return next.ToArray();
        }

        public static Answer ReadError(RecordReader r)
        {
            var (maybeApplied, code, detail, session, _, level) = (r.Flag(), r.Text(), r.Text(), r.Text(), r.Text(), ReadLevel(r));
            var (path, _, _) = ((Detours)r.Number(), r.Number(), r.Number()); // with the epoch and the version
            var retryAfter = TimeSpan.FromMilliseconds(Math.Min(Optional(), int.MaxValue));
            for (var i = 0; i < 4; i++) Optional(); // the timing
            return new() { FromEntry = true, Level = level, Session = session, Path = path, StampMs = Optional(), Error = new(code, detail, maybeApplied, null, retryAfter) };

            ulong Optional() => r.Done ? 0 : r.Number();
        }

        private static void WriteOrder(RecordWriter w, Order order)
        {
            w.Number(order.Nonce).Number((order.Firm ? 1u : 0) + (order.Unsure ? 2u : 0) + (order.NeverSure ? 4u : 0)).Number(order.CallOff ? 2u : order.GivenUp ? 1u : 0);
            w.Number((ulong)order.After.Count);
            foreach (var (id, nonce) in order.After) w.Text(id).Number(nonce);
        }

        private static Consistency? ReadLevel(RecordReader r) => r.Number() is >= 1 and <= 3 and var level ? (Consistency)level : null;
    }
}
