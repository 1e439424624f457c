using System.Collections.Generic;
using System.Linq;

namespace Tagalong
{
    /// <summary>
    /// The program's own IDs of writes that have failed. Each may have been the repeat of another client's write, which may still be
    /// on its way. Later writes carry them, until the group says that it has stopped those attempts.
    /// </summary>
    internal sealed class Stops
    {
        /// <summary>For one attempt.</summary>
        private const int MaxStops = 32;
        /// <summary>How many IDs a line gathers before it stops all of its caller's, which costs that caller's other clients a round trip.</summary>
        private const int MaxKept = 512;
        /// <summary>Keeps a full list short.</summary>
        private const int MaxLength = 256;
        /// <summary>Stands for all of the caller's request IDs.</summary>
        private const string AnyId = "";

        private readonly Dictionary<string, (long FailedAt, bool Recent)> all = new();

        /// <summary>As many as one attempt can carry. A site takes no write that has any, so in a cut the recent ones wait.</summary>
        public List<string> Ids(bool inCut) => all.Where(stop => !(inCut && stop.Value.Recent)).Select(stop => stop.Key).Take(MaxStops).ToList();

        /// <summary>Takes the line's count of attempts. A recent ID was made after the client took the group over, so it is no predecessor's.</summary>
        public void Add(string id, long failedAt, bool recent)
        {
            var full = all.Count == MaxKept || id.Length > MaxLength;
            if (full) all.Clear();
            all[full ? AnyId : id] = (failedAt, recent && !full);
        }

        public void NoteAnswer(long sending, Order order, Answer answer)
        {
            if (!answer.Path.HasFlag(Detours.Stopped) || (answer.Saved != Saved.Yes && answer.Error?.Code != ErrorCode.OutOfTurn)) return;
            foreach (var id in order.Stops.Where(id => all.TryGetValue(id, out var stop) && stop.FailedAt < sending)) all.Remove(id);
        }
    }
}
